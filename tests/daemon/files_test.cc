#include <gmock/gmock.h>

#include "daemon/store/event_log.h"
#include "operator/evidence_file.h"
#include "temp_folder.h"

namespace tallymesh {
namespace {

namespace fs = std::filesystem;

pb::Event event_named(const std::string& name) {
  pb::Event event;
  event.set_event(name);
  return event;
}

TEST(EventLog, DropsALineThatACrashLeftUnfinished) {
  const TempFolder folder;
  write_file(folder / "events.jsonl", "{\"event\":\"old\"}\n{\"event\":\"to");
  EventLog(folder / "events.jsonl").record(event_named("stored"));
  EXPECT_THAT(read_file(folder / "events.jsonl"),
              testing::MatchesRegex(".\"event\":\"old\".\n.\"event\":\"stored\",\"t\":[0-9.]+.\n"));
}

TEST(EventLog, GivesAWatcherEachEventOnceAndNoEpochs) {
  const TempFolder folder;
  EventLog log(folder / "events.jsonl");
  log.record(event_named("stored"));
  const uint64_t cursor = log.since(0)["next"];
  log.record(event_named("epoch"));
  log.record(event_named("announced"));
  const Json events = log.since(cursor)["events"];
  ASSERT_EQ(events.size(), 1);
  EXPECT_EQ(events[0]["event"], "announced");
}

TEST(EventLog, WritesWhatItHasGatheredInOrderThoughItIsNeverHandedOver) {
  const TempFolder folder;
  {
    EventLog log(folder / "events.jsonl");
    log.gather(event_named("stored"));
    log.record(event_named("excluded"));
    log.gather(event_named("announced"));
    EXPECT_EQ(log.since(0)["events"].size(), 3);
  }
  std::vector<std::string> names;
  for (const Json& event : read_json_lines(folder / "events.jsonl")) names.push_back(event["event"]);
  EXPECT_THAT(names, testing::ElementsAre("stored", "excluded", "announced"));
}

TEST(EventLog, GoesOnInTheRenamedFileUntilItCanMakeANewOne) {
  const TempFolder folder;
  EventLog log(folder / "events.jsonl");
  fs::rename(folder / "events.jsonl", folder / "events.jsonl.1");
  fs::create_directory(folder / "events.jsonl");
  for (const char* name : {"stored", "excluded"}) log.record(event_named(name));
  log.flush();
  fs::remove(folder / "events.jsonl");
  log.record(event_named("announced"));
  log.flush();
  EXPECT_EQ(read_json_lines(folder / "events.jsonl.1").size(), 2);
  EXPECT_EQ(read_json_lines(folder / "events.jsonl").size(), 1);
  EXPECT_EQ(log.alarms(), 1);
}

TEST(EventLog, RaisesOneAlarmWhenTheDiskIsFull) {
  EventLog log("/dev/full");
  log.record(event_named("epoch"));
  log.record(event_named("epoch"));
  log.flush();
  EXPECT_TRUE(log.failing());
  EXPECT_EQ(log.alarms(), 1);
}

TEST(EventLog, WritesEachPieceOfEvidenceOnceItCanThoughNothingElseHappens) {
  const TempFolder folder;
  EventLog log(folder / "events.jsonl");
  write_file(folder / "evidence", "no folder");
  pb::Evidence evidence;
  for (int conviction = 0; conviction < 2; ++conviction) {
    evidence.add_accusations();
    log.record_evidence(folder / "evidence", "convicted:de", evidence);
  }
  log.flush();
  EXPECT_TRUE(log.failing());
  fs::remove(folder / "evidence");
  for (int look = 0; look < 3000 && log.failing(); ++look) std::this_thread::sleep_for(std::chrono::milliseconds(20));
  EXPECT_EQ(std::distance(fs::directory_iterator(folder / "evidence"), {}), 2);
}

TEST(EventLog, WritesAPardonOnceForEachFolderHoweverOftenItIsRecorded) {
  const TempFolder folder;
  EventLog log(folder / "events.jsonl");
  pb::Signed pardon;
  pardon.set_body("a pardon");
  log.record_pardon(folder / "first", pardon);
  log.flush();
  EXPECT_EQ(fs::remove_all(folder / "first/.pardons"), 2);
  for (const char* name : {"first", "second"}) log.record_pardon(folder / name, pardon);
  log.flush();
  EXPECT_FALSE(fs::exists(folder / "first/.pardons"));
  EXPECT_FALSE(fs::is_empty(folder / "second/.pardons"));
}

TEST(EvidenceFile, IsNeverOverwrittenAndNeverDoubled) {
  const TempFolder folder;
  pb::Evidence first;
  first.set_format(1);
  pb::Evidence second = first;
  second.add_accusations();
  for (const auto& evidence : {first, second, first, second})
    save_evidence(folder.path(), "convicted:de", evidence.SerializeAsString());
  EXPECT_EQ(read_file(folder / "convicted_de.evidence"), first.SerializeAsString());
  EXPECT_EQ(std::distance(fs::directory_iterator(folder.path()), {}), 2);
}

TEST(EvidenceFile, HasANameOfItsOwnThatFitsWhateverTheRoutersAreCalled) {
  const TempFolder folder;
  std::string lengthy = "accused";
  for (const char letter : {'a', 'b', 'c', 'd'}) lengthy += ":" + std::string(63, letter);
  const std::vector<std::string> ids{"accused:a_b:c", "accused:a:b_c", "accused:a:b:c", lengthy + ":e", lengthy + ":f"};
  for (const std::string& id : ids) save_evidence(folder.path(), id, id);
  for (const std::string& id : ids) {
    EXPECT_EQ(read_file(save_evidence(folder.path(), id, "later")), "later");
    EXPECT_EQ(read_file(folder / evidence_file_name(id)), id);
  }
}

TEST(EvidenceFile, IsWrittenAgainBesideACopyThatIsDamaged) {
  const TempFolder folder;
  save_evidence(folder.path(), "convicted:de", "first");
  write_file(save_evidence(folder.path(), "convicted:de", "second"), "sec");
  EXPECT_EQ(read_file(save_evidence(folder.path(), "convicted:de", "second")), "second");
}

}  // namespace
}  // namespace tallymesh
