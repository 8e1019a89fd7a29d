#include <gmock/gmock.h>

#include <fstream>

#include "daemon/event_log.h"
#include "temp_folder.h"

namespace tallymesh {
namespace {

class TheEventsOfVerdicts : public testing::Test {
 protected:
  TheEventsOfVerdicts() { restart(); }

  void restart() { log_.emplace(folder_ / "events.jsonl", folder_ / "verdicts"); }
  void record(const std::string& name, const std::string& verdict = "", const std::string& router = "x") {
    pb::Event event;
    event.set_event(name);
    event.set_verdict(verdict);
    event.set_id(verdict + ":" + router);
    log_->record(event);
  }
  std::vector<std::string> earlier() const {
    std::vector<std::string> ids;
    const Json reply = log_->since(0);
    for (const Json& event : reply.at("earlier")) ids.push_back(event.at("id"));
    return ids;
  }

  TempFolder folder_;
  std::optional<EventLog> log_;
};

TEST_F(TheEventsOfVerdicts, KeepTheirDatesThroughRestartsAndAreNoNewsToAWatcher) {
  record("excluded", "convicted");
  const Json told = log_->since(0).at("events");
  EXPECT_THAT(earlier(), testing::IsEmpty());
  restart();
  restart();
  EXPECT_EQ(log_->since(0).at("earlier"), told);
  EXPECT_TRUE(log_->since(0).at("events").empty());
}

TEST_F(TheEventsOfVerdicts, OutlastThousandsOfOthersUnlessTheyBlameNobodyAndHaveEnded) {
  for (const char* verdict : {"convicted", "lossy", "unstable"}) record("excluded", verdict);
  for (const char* verdict : {"convicted", "lossy"}) record("readmitted", verdict);
  for (int i = 0; i < 3000; ++i) record("stored");
  EXPECT_THAT(earlier(), testing::ElementsAre("convicted:x", "unstable:x", "convicted:x"));
}

TEST_F(TheEventsOfVerdicts, AreNotSpoiltByALineThatACrashLeftUnfinished) {
  record("excluded", "convicted");
  log_.reset();
  std::ofstream(folder_ / "verdicts", std::ios::app) << R"({"event": "exclu)";
  restart();
  record("excluded", "convicted", "y");
  restart();
  EXPECT_THAT(earlier(), testing::ElementsAre("convicted:x", "convicted:y"));
}

}  // namespace
}  // namespace tallymesh
