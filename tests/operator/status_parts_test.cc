#include "operator/status_parts.h"

#include <gmock/gmock.h>

namespace tallymesh {
namespace {

class AStatusInParts : public testing::Test {
 protected:
  static pb::Status holding_verdicts(int first, int end) {
    pb::Status status;
    status.set_name("a");
    for (int n = first; n < end; ++n) status.add_exclusions()->set_id("lossy:r" + std::to_string(n));
    return status;
  }

  pb::Status ask(const std::function<Json(const Json&)>& router) {
    const ControlClient client("a router", [&](const std::string& request) {
      std::string reply = json_line(router(Json::parse(request)));
      bytes_ = reply.size();
      return reply;
    });
    return parts_.ask(client, {{"command", "status"}}).status;
  }

  // Returns the bytes that it took.
  size_t expect_to_arrive(const pb::Status& status) {
    EXPECT_EQ(to_json(ask([&](const Json& request) { return status_in_parts(status, request["known"]); })),
              to_json(status));
    return bytes_;
  }

 private:
  StatusParts parts_;
  size_t bytes_ = 0;
};

TEST_F(AStatusInParts, ArrivesWholeThoughOnlyItsDifferencesAreSent) {
  const size_t whole = expect_to_arrive(holding_verdicts(1, 1000));
  EXPECT_LT(expect_to_arrive(holding_verdicts(1, 1000)), whole / 10);
  EXPECT_LT(expect_to_arrive(holding_verdicts(0, 999)), whole / 5);
}

TEST_F(AStatusInParts, GivesTheTimeLeftOnlyOfItsOwnRoutersVerdicts) {
  pb::Status status = holding_verdicts(0, 2);
  for (pb::Exclusion& one : *status.mutable_exclusions()) one.set_remaining_s(7);
  status.mutable_exclusions(0)->add_routers("a");
  const pb::Status heard = ask([&](const Json&) { return status_in_parts(status, {}); });
  EXPECT_EQ(heard.exclusions(0).remaining_s(), 7);
  EXPECT_FALSE(heard.exclusions(1).has_remaining_s());
}

TEST_F(AStatusInParts, MayNameOnlyPartsThatItWasToldOfAndEachOnce) {
  expect_to_arrive(holding_verdicts(1, 100));
  EXPECT_THROW(ask([](const Json&) { return Json{{"parts", {"00"}}}; }), ControlError);
  EXPECT_THROW(ask([](const Json& asked) { return Json{{"parts", Json(2, asked["known"][0])}}; }), ControlError);
}

TEST(ReadingJson, RefusesEveryValueThatDoesNotFitItsField) {
  pb::Status status;
  for (const char* text :
       {R"([])", R"({"id": -1})", R"({"id": 4294967296})", R"({"id": 1.5})", R"({"name": 1})", R"({"drained": 1})",
        R"({"uptime_s": []})", R"({"neighbors": {}})", R"({"neighbors": [null]})", R"({"counters": {"drops": [1]}})",
        R"({"counters": {"drops": {"a": "b"}}})", R"({"harm": [{"cause": {}}]})"})
    EXPECT_FALSE(from_json(Json::parse(text), status)) << text;
}

}  // namespace
}  // namespace tallymesh
