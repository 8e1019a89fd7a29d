// What a router does with a later release's messages.
#include "hostile/sketch.h"

namespace tallymesh::attack {
namespace {

TEST(AMessageOfALaterRelease, IsSkippedAndNotHeldAgainstItsLink) {
  Sketch map;
  map.line({"a", "p", "z"});
  RogueRun run({map["p"]}, map.scenario(1, "duration_s: 20\ntraffic: {pps_per_router: 10}"));
  run.wait(1s);
  pb::Control later;
  later.GetReflection()->MutableUnknownFields(&later)->AddLengthDelimited(100, "news");
  const int messages = 20 * limits::kWastePerSecond;
  run.act([&](Scene& scene) {
    for (int sent = 0; sent < messages; ++sent)
      scene.router.send_control(map["a"], as_bytes(later.SerializeAsString()));
  });
  run.wait(5s);
  EXPECT_EQ(run.rejects("a", "wrong_version"), messages);
  EXPECT_EQ(run.router("a").counters().link_failures(), 0);
}

}  // namespace
}  // namespace tallymesh::attack
