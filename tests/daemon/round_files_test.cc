#include "daemon/probe/round_files.h"

#include <gmock/gmock.h>

#include "operator/bad_input.h"
#include "temp_folder.h"

namespace tallymesh {
namespace {

class StoredProbes : public testing::Test {
 protected:
  void add(RoundFiles& files, uint64_t time_ms, const std::string& key = "first") {
    pb::ProbeEvidence certificates;
    certificates.add_certificates()->set_body(key);
    pb::ProbeRound round;
    round.mutable_sent()->set_body(std::to_string(time_ms));
    round.mutable_sent()->set_signature(std::string(64, 's'));
    files.add(folder_.path(), certificates, round, time_ms);
  }
  pb::ProbeEvidence read(uint64_t from_ms = 0, uint64_t until_ms = UINT64_MAX) const {
    pb::ProbeEvidence evidence;
    EXPECT_TRUE(evidence.ParseFromString(read_rounds(folder_.path(), from_ms, until_ms).evidence));
    return evidence;
  }
  std::vector<int> times(uint64_t from_ms = 0, uint64_t until_ms = UINT64_MAX) const {
    const pb::ProbeEvidence evidence = read(from_ms, until_ms);
    std::vector<int> all;
    for (const pb::ProbeRound& round : evidence.rounds()) all.push_back(std::stoi(round.sent().body()));
    return all;
  }

  TempFolder folder_;
};

TEST_F(StoredProbes, AreFoundByTheirTimeWithTheCertificatesOfThatTime) {
  RoundFiles files({});
  for (const uint64_t time : {10, 20, 30}) add(files, time, time < 30 ? "first" : "second");
  EXPECT_THAT(times(15, 30), testing::ElementsAre(20, 30));
  EXPECT_EQ(read().certificates_size(), 2);
  EXPECT_EQ(read(30).certificates(0).body(), "second");
  EXPECT_EQ(read_rounds(folder_.path(), 0, 99, 1).left_out, 2);
}

TEST_F(StoredProbes, OutlastALossOfPowerAtAnyByteOfTheNextOne) {
  const std::filesystem::path file = folder_ / "00000001.rounds";
  RoundFiles before({});
  add(before, 1);
  const size_t synced = std::filesystem::file_size(file);
  add(before, 2);
  const std::string whole = read_file(file);
  RoundFiles after({});
  add(after, 3);
  for (size_t length = synced; length < whole.size(); ++length) {
    write_file(file, whole.substr(0, length));
    EXPECT_THAT(times(), testing::ElementsAre(1, 3)) << length;
    write_file(file, whole.substr(0, synced) + std::string(length - synced, 0));
    EXPECT_THAT(times(), testing::ElementsAre(1, 3)) << length;
  }
}

TEST_F(StoredProbes, MakeRoomInTheOrderOfTheirWritingWhateverTheClockDoes) {
  RoundFiles files({.files = 3, .bytes_each = 256});
  for (uint64_t time = 120; time > 100; --time) add(files, time);
  EXPECT_THAT(times().size(), testing::AllOf(testing::Ge(4), testing::Le(9)));
  EXPECT_EQ(times().back(), 101);
}

TEST_F(StoredProbes, LieInNoFolderThatAQuestionMakesUp) {
  EXPECT_THROW(rounds_folder("state", "../../etc", true), BadInput);
  EXPECT_EQ(rounds_folder("state", "..", false), "state/probes/from-..");
}

}  // namespace
}  // namespace tallymesh
