#include <gmock/gmock.h>

#include <fstream>

#include "daemon/event_log.h"
#include "known_bug.h"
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

  // The host has been up for so long, and the mesh's time is so far ahead of where it began.
  void set_time(Duration uptime, Duration ahead, bool is_known = true) {
    log_->follow(kNoon + uptime + ahead, Instant(uptime), is_known);
  }
  // In whole minutes after noon.
  std::vector<int64_t> dates() const {
    std::vector<int64_t> all;
    const Json reply = log_->since(0);
    for (const char* list : {"earlier", "events"}) {
      for (const Json& event : reply.at(list))
        all.push_back(std::llround((event.at("t").get<double>() - seconds(kNoon.time_since_epoch())) / 60));
    }
    return all;
  }

  static constexpr MeshTime kNoon{1'700'000'000s};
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

TEST_F(TheEventsOfVerdicts, AreDatedByTheMeshAndMoveWithItsStepsOnTheDiskToo) {
  set_time(0min, 0min);
  record("excluded", "convicted");
  EXPECT_THAT(dates(), testing::ElementsAre(0));
  set_time(5min, -60min);
  record("readmitted", "convicted");
  EXPECT_THAT(dates(), testing::ElementsAre(-60, -55));
  set_time(6min, -120min);
  restart();
  EXPECT_THAT(dates(), testing::ElementsAre(-120, -115));
}

TEST_F(TheEventsOfVerdicts, OfAnEarlierStartStayWhenAStepOnlyPutsRightTheClockOfThisOne) {
  set_time(0min, 0min);
  record("excluded", "convicted");
  for (const Duration error : {-60min, 60min}) {
    restart();
    set_time(5min, error);
    set_time(6min, 0min);
    EXPECT_THAT(dates(), testing::ElementsAre(0));
  }
}

TEST_F(TheEventsOfVerdicts, OfAnEarlierStartMoveWithAStepBackBeyondThemAndWithItsUndoing) {
  set_time(0min, 0min);
  record("excluded", "convicted");
  restart();
  set_time(5min, 0min);
  set_time(6min, -60min);
  record("readmitted", "convicted");
  EXPECT_THAT(dates(), testing::ElementsAre(-60, -54));
  set_time(7min, 0min);
  EXPECT_THAT(dates(), testing::ElementsAre(0, 6));
}

TEST_F(TheEventsOfVerdicts, HaveTheirDatesBackAfterAWrongTimeInWhichTheRouterRestarted) {
  set_time(0min, 0min);
  record("excluded", "convicted");
  set_time(1min, 0min);
  record("readmitted", "convicted");
  for (const Duration error : {-60min, 60min}) {
    set_time(5min, error);
    restart();
    set_time(6min, error);
    set_time(7min, 0min);
    EXPECT_THAT(dates(), testing::ElementsAre(0, 1));
  }
}

TEST_F(TheEventsOfVerdicts, HaveThemBackIfItWasDownWhenTheTimeWasPutRight) {
  set_time(0min, 0min);
  record("excluded", "convicted");
  set_time(5min, -60min);
  restart();
  set_time(10min, 0min);
  EXPECT_THAT(dates(), testing::ElementsAre(0));
}

TEST_F(TheEventsOfVerdicts, StayInOrderAtLaterStartsWhicheverOfTwoTimesWasRight) {
  set_time(0min, 0min);
  record("excluded", "convicted");
  set_time(5min, -60min);
  record("readmitted", "convicted");
  restart();
  set_time(120min, -60min);
  EXPECT_THAT(dates(), testing::ElementsAre(-60, -55));
  record("excluded", "convicted", "y");
  set_time(125min, -120min);
  record("readmitted", "convicted", "y");
  set_time(130min, -60min);
  restart();
  set_time(135min, -60min);
  EXPECT_THAT(dates(), testing::ElementsAre(-60, -55, 60, 65));
}

TEST_F(TheEventsOfVerdicts, DoNotGoBackToADateThatWasAGuess) {
  set_time(0min, -60min, false);
  record("excluded", "convicted");
  set_time(5min, 0min);
  restart();
  set_time(10min, 0min);
  EXPECT_THAT(dates(), testing::ElementsAre(0));
}

TEST_F(TheEventsOfVerdicts, StayInOrderIfTheClockGoesBackBetweenTwoStarts) {
  set_time(0min, 0min);
  record("excluded", "convicted");
  restart();
  set_time(5min, -60min);
  record("readmitted", "convicted");
  ASSERT_EQ(dates().size(), 2);
  known_bug("events-keep-a-wrong-date", [&] { EXPECT_LE(dates()[0], dates()[1]); });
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
