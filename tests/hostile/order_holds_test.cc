// A `clear` ends all that keeps traffic from a repaired route, whenever the ingress restarts.
#include "hostile/ordered_mesh.h"

namespace tallymesh::attack {
namespace {

// It looks like a fault of x, c or their wire. The segment b - x - c becomes `lossy`, so a doubts x for a day.
constexpr std::string_view kLoss = "{at_s: 3, for_s: 30, attack: {routers: [x], action: drop, rate: 0.3, cover: wire}}";

bool is_primary_within(OrderedMesh& mesh, Duration time) {
  for (const Duration end = mesh.run.now() + time; !mesh.uses_x() && mesh.run.now() < end;) mesh.wait(100ms);
  return mesh.uses_x();
}

TEST(AClearOfOneRouterOrLink, EndsTheDoubtsOnItsNeighboursToo) {
  for (const std::vector<std::string>& subject : {std::vector<std::string>{"x"}, {"c"}, {"x", "c"}}) {
    OrderedMesh mesh{std::string(kLoss)};
    mesh.run.run_until(80s);
    ASSERT_FALSE(mesh.uses_x());
    ASSERT_EQ(mesh.hand("z", mesh.clear(subject)), "");
    EXPECT_TRUE(is_primary_within(mesh, 4s)) << subject[0];
  }
}

TEST(AClearOfOneRouterOrLink, EndsNoDoubtOnAnotherRoute) {
  OrderedMesh mesh{std::string(kLoss)};
  mesh.run.run_until(80s);
  ASSERT_EQ(mesh.hand("z", mesh.clear({"y"})), "");
  EXPECT_FALSE(is_primary_within(mesh, 20s));
}

TEST(AClearOfOneRouterOrLink, HoldsWheneverTheIngressRestarts) {
  for (const double crash_s : {77.0, 79.5, 80.1, 80.6, 81.5}) {
    OrderedMesh mesh(fmt::format("{}, {{at_s: {}, crash: [a], for_s: 2}}", kLoss, crash_s));
    mesh.run.run_until(70s);
    const pb::Signed order = mesh.sign(mesh.order(pb::Order::CLEAR, {"x"}, 10min, 10s));
    mesh.run.run_until(80s);
    ASSERT_EQ(mesh.hand("z", order), "");
    mesh.run.run_until(86s);
    EXPECT_TRUE(is_primary_within(mesh, 4s)) << crash_s;
  }
}

TEST(AClearOfOneRouterOrLink, ForgivesARestartedIngressItsHarmOfAFewSecondsBefore) {
  for (const int harm_s : {3, 23, 43}) {  // so that some are in the same minute as the order
    OrderedMesh mesh(
        fmt::format("{{at_s: {}, for_s: 0.5, attack: {{routers: [x], action: drop, rate: 0.05, cover: wire}}}}, "
                    "{{at_s: {}, crash: [a], for_s: 2}}",
                    harm_s, harm_s + 12));
    mesh.run.run_until((harm_s + 10) * 1s);
    ASSERT_FALSE(mesh.uses_x());
    const pb::Signed order = mesh.clear({"x"});
    mesh.wait(3s);
    ASSERT_EQ(mesh.hand("z", order), "");
    mesh.wait(4s);
    EXPECT_TRUE(is_primary_within(mesh, 4s)) << harm_s;
  }
}

TEST(AClearOfOneRouterOrLink, ReachesAnIngressThatWasAwayUntilItsEnd) {
  OrderedMesh mesh(fmt::format("{}, {{at_s: 79, crash: [a], for_s: 30}}", kLoss));
  mesh.run.run_until(78s);
  const pb::Signed order = mesh.sign(mesh.order(pb::Order::CLEAR, {"x"}, 20s));
  mesh.wait(2s);
  ASSERT_EQ(mesh.hand("z", order), "");
  mesh.run.run_until(113s);
  EXPECT_TRUE(is_primary_within(mesh, 4s));
}

TEST(AClearOfOneRouterOrLink, ForgivesARestartedIngressNoHarmThatCameAfterIt) {
  OrderedMesh mesh(fmt::format("{}, {{at_s: 60, crash: [a], for_s: 2}}", kLoss));
  ASSERT_EQ(mesh.run.router("z")->submit_order(mesh.sign(mesh.order(pb::Order::CLEAR, {"x"}, 10min, -2s))), "");
  mesh.run.run_until(66s);
  EXPECT_FALSE(is_primary_within(mesh, 80s));
}

TEST(AnIngressWithAFullDisk, KeepsItsLinksThroughOrdersAndItsNeighboursDrains) {
  OrderedMesh mesh("{at_s: 6, disk_full: [a]}");
  ASSERT_EQ(mesh.hand("z", mesh.avoid({"y"}, 15s)), "");
  mesh.run.run_until(15s);
  ASSERT_EQ(mesh.status("a").state(), "failed");
  const auto is_up = [&] { return mesh.status("a").neighbors(0).state() == "up"; };
  mesh.wait(10s);
  ASSERT_TRUE(is_up()) << "an order has ended";
  ASSERT_EQ(mesh.run.router("b")->set_link_drained("y", true), "");
  mesh.wait(3s);
  ASSERT_TRUE(is_up()) << "a neighbour has drained a link";
  EXPECT_THAT(mesh.status("b").drains_stored_by(), testing::ElementsAre("x", "y"));
  ASSERT_EQ(mesh.run.router("b")->set_link_drained("y", false), "");
  ASSERT_EQ(mesh.hand("z", mesh.avoid({"x"}, 1h)), "");
  mesh.wait(3s);
  ASSERT_TRUE(is_up()) << "an order has come";
  EXPECT_FALSE(mesh.uses_x());
}

}  // namespace
}  // namespace tallymesh::attack
