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
}

}  // namespace
}  // namespace tallymesh
