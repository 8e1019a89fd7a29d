#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "operator/key_files.h"
#include "operator/key_folder.h"
#include "operator/keygen.h"
#include "operator/operator_secret.h"
#include "operator/roster_file.h"
#include "operator/rotation.h"
#include "temp_folder.h"

namespace tallymesh {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

class TheOperatorsFolder : public testing::Test {
 protected:
  // A star round r0, in which every router is an edge.
  static std::string star(int size, int cost = 1) {
    std::string routers = "routers:\n";
    std::string links = "links:\n";
    for (int n = 0; n < size; ++n) {
      routers += fmt::format("  - {{name: r{0}, address: 192.0.2.{1}, prefixes: [10.{0}.0.0/16]}}\n", n, n + 1);
      if (n > 0) links += fmt::format("  - {{ends: [r0, r{}], cost: {}}}\n", n, cost);
    }
    return routers + links;
  }
  static std::string with_key(const std::string& mesh, const std::string& router, uint8_t seed) {
    const std::string entry = "name: " + router + ",";
    return absl::StrReplaceAll(mesh, {{entry, entry + " key: " + half(seed) + ","}});
  }
  static std::string half(uint8_t seed) { return public_half_text(crypto::SecretKey({seed}).public_keys()); }

  fs::path keys() const { return folder_ / "mesh"; }
  fs::path saved(const std::string& text, const std::string& name = "mesh.yaml") const {
    write_file(folder_ / name, text);
    return folder_ / name;
  }
  KeygenResult run(const std::string& mesh) const { return keygen(saved(mesh), keys()); }
  void rotate() {
    rotate_operator_key(keys());
    end_rotation(keys(), read_public_key(keys() / "operator.pub").current());
  }
  void expect_refusal(const std::string& mesh, const std::string& words) const {
    const auto before = contents();
    EXPECT_THAT([&] { run(mesh); }, ThrowsMessage<BadInput>(HasSubstr(words)));
    EXPECT_EQ(contents(), before);
  }
  pb::Signed certificate() const { return read_signed(keys() / "routers/r1/router.cert"); }
  template <typename Message>
  bool counts(const pb::Signed& envelope) const {
    return wire::open<Message>(envelope, read_public_key(keys() / "routers/r1/operator.pub")).has_value();
  }
  std::map<fs::path, std::string> contents() const {
    std::map<fs::path, std::string> all;
    for (const fs::path& file : fs::recursive_directory_iterator(keys())) {
      if (fs::is_regular_file(file)) all[file] = read_file(file);
    }
    return all;
  }
  void type(const std::string& passphrase) const {
    ::setenv("TALLY_PASSPHRASE_FILE", saved(passphrase, "words").c_str(), 1);
  }

 private:
  TempFolder folder_;
};

TEST_F(TheOperatorsFolder, IsLeftAloneByADryRunWhichTellsWhatARealOneDoes) {
  EXPECT_EQ(rehearse_keygen(saved(star(3)), keys()).result.created.size(), 3);
  EXPECT_FALSE(fs::exists(keys()));
  run(star(3));
  fs::rename(keys() / "operator.key", keys() / "away");
  const auto before = contents();
  const KeygenResult told = rehearse_keygen(saved(star(4)), keys()).result;
  EXPECT_EQ(contents(), before);
  fs::rename(keys() / "away", keys() / "operator.key");
  EXPECT_THAT(told.created, ElementsAre("r3"));
  EXPECT_EQ(run(star(4)).updated, told.updated);
}

TEST_F(TheOperatorsFolder, NamesOtherEdgesWhenAPrefixGoesButNotWhenOneComes) {
  run(star(3));
  EXPECT_THAT(run(star(4)).updated, ElementsAre("r0"));
  EXPECT_EQ(read_daemon_config(keys() / "routers/r1/tallyd.yaml").routes.size(), 3);
  EXPECT_THAT(run(star(3)).updated, ElementsAre("r0", "r1", "r2"));
  run("settings: {learn_routes: false}\n" + star(4));
  EXPECT_THAT(run("settings: {learn_routes: false}\n" + star(5)).updated, ElementsAre("r0", "r1", "r2", "r3"));
}

TEST_F(TheOperatorsFolder, NeedsNoRoutersPrivateKeyOnceThatIsCertified) {
  run(star(2));
  fs::rename(keys() / "routers/r1/router.key", keys() / "away");
  EXPECT_THAT(run(star(2, 5)).updated, ElementsAre("r0", "r1"));
  EXPECT_FALSE(fs::exists(keys() / "routers/r1/router.key"));
  fs::rename(keys() / "away", keys() / "routers/r1/router.key");
  EXPECT_NO_THROW(read_daemon_config(keys() / "routers/r1/tallyd.yaml"));
}

TEST_F(TheOperatorsFolder, CertifiesNoKeyTwiceAndChangesNoneWithoutAPardon) {
  run(with_key(star(2), "r1", 1));
  expect_refusal(with_key(star(3), "r2", 1), "is also that of r1");
  expect_refusal(with_key(star(2), "r1", 2), "--replace r1 --new-key");
  expect_refusal(absl::StrReplaceAll(with_key(star(3), "r2", 2), {{half(2).substr(64), ""}}), "not the public half");
  EXPECT_THROW(replace_key(keys(), "r1", {}, half(1)), BadInput);
  replace_key(keys(), "r1", {}, half(2));
  EXPECT_EQ(run(with_key(star(2), "r1", 2)).unchanged, 2);
  fs::remove(keys() / "routers/r1/router.cert");
  expect_refusal(with_key(star(2), "r1", 2), "this certificate is missing");
}

TEST_F(TheOperatorsFolder, CertifiesNoRevokedKeyAgain) {
  run(with_key(star(2), "r1", 1));
  replace_key(keys(), "r1", {}, half(2));
  const auto expect_refusals = [&] {
    for (const char* name : {"r0", "r1"})
      EXPECT_THAT([&] { replace_key(keys(), name, {}, half(1)); }, ThrowsMessage<BadInput>(HasSubstr("has revoked")));
    expect_refusal(with_key(star(3), "r2", 1), "a pardon of r1 has revoked");
  };
  fs::rename(keys() / "certified", keys() / "away");  // earlier releases did not write it
  expect_refusals();
  fs::rename(keys() / "away", keys() / "certified");
  rotate();
  expect_refusals();
}

TEST_F(TheOperatorsFolder, GivesARouterThatHasLeftNeitherItsOldFNorItsPrefixes) {
  run("protocol: {max_compromised: 3}\n" + star(3));
  run("protocol: {max_compromised: 3}\n" + star(2));
  retire_key(keys(), "r2");
  run("protocol: {max_compromised: 2}\n" + star(2));
  for (const std::string name : {"r2", "r1"}) {
    const fs::path primary = replace_key(keys(), name).router_folder;
    const auto says =
        wire::peek<pb::Certificate>(read_daemon_config(primary / "tallyd.yaml").router.certificate).value();
    EXPECT_EQ(says.max_compromised(), 2);
    EXPECT_EQ(says.prefixes_size(), name == "r1" ? 1 : 0);
  }
}

TEST_F(TheOperatorsFolder, NamesEveryEdgeWhenTheMeshFileNamesANewRoute) {
  run("settings: {learn_routes: true, routes: [10.0.0.0/8]}\n" + star(2));
  EXPECT_THAT(run("settings: {learn_routes: true, routes: [10.0.0.0/8, 172.16.0.0/12]}\n" + star(2)).updated,
              ElementsAre("r0", "r1"));
}

TEST_F(TheOperatorsFolder, RefusesTwoRoutersWithOneId) {
  run(star(2));
  const fs::path copy = keys().parent_path() / "copy";
  fs::copy(keys(), copy, fs::copy_options::recursive);
  keygen(saved(absl::StrReplaceAll(star(3), {{"r2", "other"}})), copy);
  run(star(3));
  fs::rename(copy / "routers/other", keys() / "routers/other");
  expect_refusal(star(3), "other and r2 have the same id");
}

TEST_F(TheOperatorsFolder, ReadsKeysAsEditorsSaveThemOrNamesTheCause) {
  run(star(2));
  rotate();
  for (const char* name : {"operator.key", "operator.pub", "signed", "certified", "routers/r1/router.key"}) {
    const std::string text = "\xef\xbb\xbf" + absl::StrReplaceAll(read_file(keys() / name), {{"\n", "\r\n"}});
    write_file(keys() / name, text, {.owner_only = true});
  }
  EXPECT_EQ(read_public_key(keys() / "operator.pub").retired().size(), 1);
  EXPECT_THAT(run(star(3)).created, ElementsAre("r2"));
  const fs::path wide = saved({'\xff', '\xfe', 'a', 0, 'b', 0}, "wide");
  EXPECT_THAT([&] { read_public_key(wide); }, ThrowsMessage<BadInput>(HasSubstr("UTF-16")));
  EXPECT_THAT([&] { read_private_key(wide); }, ThrowsMessage<BadInput>(HasSubstr("UTF-16")));
}

TEST_F(TheOperatorsFolder, AsksForItsPassphraseOnlyToSign) {
  run(star(2));
  write_file(keys() / "operator.key", operator_secret_text(read_private_key(keys() / "operator.key"), "right"));
  type("wrong");
  EXPECT_THAT(run("settings: {log_level: debug}\n" + star(2)).updated, ElementsAre("r0", "r1"));
  expect_refusal(star(3), "that is not its passphrase");
  type("right\n");
  EXPECT_THAT(run(star(3)).created, ElementsAre("r2"));
}

TEST_F(TheOperatorsFolder, KeepsThroughTwoRotationsAllThatEachKeyHadSignedAndNothingLater) {
  run(star(2));
  const pb::Signed first = certificate();
  const pb::Signed pardon = replace_key(keys(), "r1").pardon;
  const crypto::SecretKey old(read_private_key(keys() / "operator.key"));
  rotate();
  EXPECT_EQ(run(star(2)).unchanged, 2);
  run(star(2, 5));
  const pb::Signed second = certificate();
  run(star(2, 6));
  rotate();
  EXPECT_TRUE(counts<pb::Certificate>(first) && counts<pb::Certificate>(second) && counts<pb::Pardon>(pardon));
  EXPECT_FALSE(counts<pb::Certificate>(wire::sign(wire::peek<pb::Certificate>(second).value(), old)));
  EXPECT_FALSE(counts<pb::Identity>(wire::sign(wire::peek<pb::Identity>(pardon).value(), old)));
}

TEST_F(TheOperatorsFolder, SignsNothingUntilItsLatestRotationIsConfirmed) {
  run(star(2));
  rotate_operator_key(keys());
  const crypto::PublicKey first = read_public_key(keys() / "operator.pub").current();
  expect_refusal(star(3), "tally key confirm");
  EXPECT_THROW(replace_key(keys(), "r1"), BadInput);
  EXPECT_EQ(run(star(2)).unchanged, 2);
  rotate_operator_key(keys());
  EXPECT_THROW(end_rotation(keys(), first), BadInput);
  end_rotation(keys(), read_public_key(keys() / "operator.pub").current());
  EXPECT_THAT(run(star(3)).created, ElementsAre("r2"));
}

TEST_F(TheOperatorsFolder, RefusesARetiredKeyAndRecoversALostPublicOne) {
  run(star(2));
  rotate();
  const fs::path old = keys() / "operator.key.retired-1";
  const std::string rotated = read_file(keys() / "operator.pub");
  fs::remove(keys() / "operator.pub");
  EXPECT_EQ(run(star(2)).unchanged, 2);
  EXPECT_EQ(read_file(keys() / "operator.pub"), rotated);
  fs::rename(old, keys() / "operator.key");
  expect_refusal(star(2), "this key is retired");
}

TEST_F(TheOperatorsFolder, KeepsAfterwardsOnlyWhatARetiredKeyHasSigned) {
  run(star(2));
  const crypto::SecretKey old(read_private_key(keys() / "operator.key"));
  rotate();
  const pb::Signed pardon = issue_pardon(wire::peek<pb::Certificate>(certificate()).value(), {}, old, {});
  const pb::Signed foreign = issue_pardon({}, {}, crypto::SecretKey({1}), {});
  EXPECT_THROW(
      keep_signatures(keys(), {{saved(pardon.SerializeAsString(), "a"), saved(foreign.SerializeAsString(), "b")}}),
      BadInput);
  EXPECT_FALSE(counts<pb::Pardon>(pardon));
  EXPECT_THAT(keep_signatures(keys(), {{saved(pardon.SerializeAsString(), "a")}}).in_words,
              ElementsAre(HasSubstr("pardon of r1")));
  EXPECT_TRUE(counts<pb::Pardon>(pardon));
}

TEST_F(TheOperatorsFolder, OfALargeMeshSharesOnePublicKeyFileAndKeepsItsRoster) {
  run(star(210));
  rotate();
  EXPECT_EQ(fs::hard_link_count(keys() / "routers/r1/operator.pub"), 210);
  const DaemonConfig config = read_daemon_config(keys() / "routers/r209/tallyd.yaml");
  EXPECT_NE(read_roster(config.roster, config.router.operator_key), nullptr);
  EXPECT_THAT(run(star(210)).updated, IsEmpty());
}

}  // namespace
}  // namespace tallymesh
