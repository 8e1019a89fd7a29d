// A verdict's dates are stored once, whatever befalls the router or the clock afterwards.
#include "hostile/sketch.h"

namespace tallymesh::attack {
namespace {

// The stream's way is a - b - x - c - z, and y leads round x.
class DatedMesh {
 public:
  explicit DatedMesh(const std::string& events)
      : run_(map_.line({"a", "b", "x", "c", "z"})
                 .line({"b", "y", "c"}, "cost: 50, delay_ms: 5")
                 .line({"x", "y"}, "cost: 50, delay_ms: 5")
                 .scenario(1, fmt::format(R"(
duration_s: 900
protocol: {{k: 1, max_compromised: 1}}
network: {{batch_ms: 10}}
traffic:
  pps_per_router: 0
  streams: [{{name: acme, from: a, to: z, pps: 100}}, {{name: bank, from: x, to: a, pps: 100}},
            {{name: corp, from: x, to: z, pps: 100}}, {{name: back, from: z, to: a, pps: 100}}]
events: [{}])",
                                          events)),
             {.has_wrong_time_servers = true}) {}

  // By id.
  std::map<std::string, pb::Spell> spells_at(Duration time, const std::string& router = "z") {
    run_.run_until(time);
    std::map<std::string, pb::Spell> spells;
    for (const pb::Spell& spell : run_.router(router)->verdict_dates()) spells[spell.says().id()] = spell;
    return spells;
  }
  pb::Status status() { return run_.router("z")->status(Router::Detail::kBrief); }
  bool has_evidence(const std::string& id) { return run_.router("z")->evidence(id).has_value(); }
  void clear_x() {
    pb::Order order;
    order.set_kind(pb::Order::CLEAR);
    order.add_names("x");
    order.add_routers(number(map_["x"]));
    order.set_issued_ms(static_cast<uint64_t>(1000 * status().mesh_time()));
    order.set_lasts_s(600);
    EXPECT_EQ(run_.router("b")->submit_order(wire::sign(order, run_.plan().operator_key())), "");
  }

 private:
  Sketch map_;
  sim::Simulation run_;
};

std::string cuts_from(int second) {
  return fmt::format(
      "{{at_s: {}, cut: [[x, c]], for_s: 2.5}}, {{at_s: {}, cut: [[x, c]], for_s: 2.5}}, "
      "{{at_s: {}, cut: [[x, c]], for_s: 2.5}}, ",
      second, second + 8, second + 16);
}

std::string all_crash_at(int second) {
  return fmt::format("{{at_s: {}, crash: [a, b, x, y, c, z], for_s: 1}}, ", second);
}

std::string all_step_at(int second, int by_s) {
  return fmt::format("{{at_s: {}, clock_step: {{routers: [a, b, x, y, c, z], by_ms: {}000}}}}, ", second, by_s);
}

std::pair<double, double> dates_of(const pb::Spell& spell) { return {spell.from().at(), spell.until().at()}; }

TEST(AVerdictsDate, StaysThroughAStepOfTheMeshAndARestartBeforeOrAfterIt) {
  for (const int by_s : {-3600, 3600}) {
    DatedMesh mesh(cuts_from(3) + "{at_s: 24, crash: [z], for_s: 60}, " + all_step_at(25, by_s) + all_crash_at(100));
    const double date = mesh.spells_at(23s).at("unstable:x:c").from().at();
    const double before = mesh.status().mesh_time();
    EXPECT_NEAR(date, before, 12);
    for (const Duration time : {95s, 120s}) EXPECT_EQ(mesh.spells_at(time).at("unstable:x:c").from().at(), date);
    EXPECT_NEAR(mesh.status().mesh_time() - before, 97 + by_s, 2);
  }
}

TEST(AVerdictsDate, AndItsEndOutlastItsRecordsButAreNotTheNextOnes) {
  DatedMesh mesh(cuts_from(3) + all_crash_at(80) + cuts_from(100));
  const double date = mesh.spells_at(45s).at("unstable:x:c").from().at();
  mesh.clear_x();
  const double cleared = mesh.status().mesh_time();
  const auto dates = dates_of(mesh.spells_at(75s).at("unstable:x:c"));
  EXPECT_EQ(dates.first, date);
  EXPECT_NEAR(dates.second, cleared + 2.5, 2.5);
  EXPECT_EQ(dates_of(mesh.spells_at(95s).at("unstable:x:c")), dates);
  const pb::Spell next = mesh.spells_at(130s).at("unstable:x:c");
  EXPECT_GT(next.from().at(), cleared + 50);
  EXPECT_FALSE(next.has_until());
}

TEST(AVerdictsDate, StaysIfTheVerdictFollowsFromSeveralRecords) {
  DatedMesh mesh("{at_s: 3, impair: {routers: [x], wire_loss: 0.1}, for_s: 60}, " + all_crash_at(64));
  const pb::Spell first = mesh.spells_at(60s).at("lossy:x");
  EXPECT_NEAR(first.from().at(), mesh.status().mesh_time() - 30, 30);
  EXPECT_EQ(mesh.spells_at(70s).at("lossy:x").from().at(), first.from().at());
  const pb::Spell last = mesh.spells_at(800s).at("lossy:x");
  EXPECT_EQ(last.from().at(), first.from().at());
  EXPECT_GT(last.until().at(), first.from().at());
}

TEST(AVerdictsDate, IsToldOfAPardonedConvictionAndOfTheAccusationThatItReplaced) {
  DatedMesh mesh("{at_s: 3, attack: {routers: [x], action: drop, rate: 0.1, cover: lie}, for_s: 15}, " +
                 all_crash_at(20) + "{at_s: 40, pardon: [x]}, " + all_crash_at(60));
  const auto first = mesh.spells_at(19s);
  const double pardon = mesh.status().mesh_time() + 21;
  const auto last = mesh.spells_at(70s);
  for (const char* id : {"accused:x:c", "convicted:x"}) {
    EXPECT_EQ(last.at(id).from().at(), first.at(id).from().at()) << id;
    EXPECT_NEAR(last.at(id).until().at(), pardon, 2) << id;
    EXPECT_THAT(last.at(id).says().pardoned(), testing::ElementsAre("x"));
  }
}

const std::string kDropperAt3 = "{at_s: 3, attack: {routers: [x], action: drop, rate: 0.1, cover: lie}, for_s: 15}, ";

// The first two lose their disks together, so z can learn it only once c has.
TEST(APardonedConviction, KeepsItsDatesAndEvidenceThoughEveryRouterGetsANewDiskInTurn) {
  std::string events = kDropperAt3 + "{at_s: 25, pardon: [x]}, {at_s: 60, crash: [z, c], for_s: 1, disk: empty}, ";
  for (const auto& [second, router] : {std::pair(90, 'y'), {110, 'x'}, {130, 'b'}, {150, 'a'}})
    events += fmt::format("{{at_s: {}, crash: [{}], for_s: 1, disk: empty}}, ", second, router);
  DatedMesh mesh(events + all_crash_at(170));
  const pb::Spell first = mesh.spells_at(55s).at("convicted:x");
  for (const std::string router : {"a", "b", "x", "y", "c", "z"}) {
    auto last = mesh.spells_at(172s, router);
    EXPECT_NEAR(last["convicted:x"].from().at(), first.from().at(), 1) << router;
    EXPECT_NEAR(last["convicted:x"].until().at(), first.until().at(), 1) << router;
    EXPECT_THAT(last["convicted:x"].says().pardoned(), testing::ElementsAre("x"));
    EXPECT_TRUE(last.contains("accused:x:c")) << router;
  }
  EXPECT_TRUE(mesh.has_evidence("convicted:x"));
  EXPECT_EQ(std::ranges::count(mesh.status().exclusions(), "convicted:x", &pb::Exclusion::id), 0);
}

}  // namespace
}  // namespace tallymesh::attack
