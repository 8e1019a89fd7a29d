#include <gmock/gmock.h>

#include "operator/endpoint.h"
#include "operator/json.h"

namespace tallymesh {
namespace {

TEST(Endpoint, ReadsBackWhatItWrites) {
  for (const std::string text : {"192.0.2.1:7475", "[2001:db8::1]:1", "[::]:65535", "0.0.0.0:0"}) {
    EXPECT_EQ(Endpoint::parse(text).value().text(), text);
  }
}

TEST(Endpoint, RejectsAllElse) {
  for (const auto* text : {"", "192.0.2.1", "192.0.2.1:65536", "2001:db8::1:80", "[192.0.2.1]:80", "host:80", ":80"}) {
    EXPECT_FALSE(Endpoint::parse(text)) << text;
  }
}

TEST(Json, KeepsDefaultsAndWritesCountersAsNumbers) {
  pb::Status status;
  status.mutable_counters()->set_data_bytes(1ULL << 60);
  (*status.mutable_counters()->mutable_drops())["overflow"] = 3;
  status.add_routers()->set_lat(0);
  const Json json = to_json(status);
  EXPECT_EQ(json["counters"]["data_bytes"], 1ULL << 60);
  EXPECT_EQ(json["counters"]["drops"], (Json{{"overflow", 3}}));
  EXPECT_EQ(json["drained"], false);
  EXPECT_EQ(json["exclusions"], Json::array());
  EXPECT_TRUE(json["routers"][0].contains("lat") && !json["routers"][0].contains("lon"));

  pb::Status back;
  ASSERT_TRUE(from_json(json, back));
  EXPECT_EQ(back.SerializeAsString(), status.SerializeAsString());
}

TEST(Json, AnEventHasOnlyTheFieldsThatItUses) {
  pb::Event event;
  event.set_event("epoch");
  event.set_epoch(7);
  EXPECT_EQ(json_line(event_json(event, 1.5)), "{\"epoch\":7,\"event\":\"epoch\",\"excluded\":\"\",\"t\":1.5}\n");
  EXPECT_EQ(event_line(event, 1.5), json_line(event_json(event, 1.5)));
}

TEST(Json, AnEventsLineHoldsEveryFieldWhateverItsBytes) {
  for (const std::string text : {"de", "a \"b\" \\ \n\x7f", "caf\xc3\xa9 \xff", "congested"}) {
    Json all = to_json(pb::Event());
    all["waited_ms"] = 0;
    ASSERT_EQ(std::ssize(all), pb::Event::descriptor()->field_count());
    for (Json& field : all) {
      field = field.is_string()    ? Json(text)
              : field.is_boolean() ? Json(true)
              : field.is_array()   ? Json{text, ""}
                                   : Json(7);
    }
    all["ids"] = all["generations"] = {0, UINT32_MAX};
    pb::Event event;
    ASSERT_TRUE(from_json(all, event));
    for (const double t : {0.0, 1799459877.5558422}) {
      EXPECT_EQ(event_line(event, t), json_line(event_json(event, t)));
      EXPECT_EQ(line_for_people(event, t), json_line(for_people(event_json(event, t))));
    }
  }
}

}  // namespace
}  // namespace tallymesh
