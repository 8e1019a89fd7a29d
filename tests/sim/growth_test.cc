// What goes wrong only when many correct routers do the same thing at once.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/limits.h"
#include "sim/simulation.h"

namespace tallymesh::sim {
namespace {

class Map {
 public:
  void add(const std::string& name, bool customers) {
    routers_.push_back(fmt::format("{{name: {}, customers: {}}}", name, customers));
  }
  void link(const std::string& a, const std::string& b, const std::string& terms) {
    links_.push_back(fmt::format("{{ends: [{}, {}], {}}}", a, b, terms));
  }
  scenario::Scenario with(const std::string& rest) const {
    return scenario::parse_scenario(fmt::format("topology: {{routers: [{}], links: [{}]}}\n{}",
                                                fmt::join(routers_, ", "), fmt::join(links_, ", "), rest));
  }

 private:
  std::vector<std::string> routers_;
  std::vector<std::string> links_;
};

// Two towns at the ends of a line so slow that packets expire on it. Every ingress then asks as often as it may.
TEST(ManyAskers, DoNotMakeASoundLinkSeemSilent) {
  constexpr int kLine = 6;
  Map map;
  for (int place = 0; place < kLine; ++place) {
    map.add(fmt::format("c{}", place), false);
    if (place > 0) map.link(fmt::format("c{}", place - 1), fmt::format("c{}", place), "cost: 1, delay_ms: 220");
  }
  for (int house = 0; house < 80; ++house) {
    map.add(fmt::format("e{}", house), true);
    map.link(fmt::format("e{}", house), fmt::format("c{}", house % 2 * (kLine - 1)), "cost: 1, delay_ms: 1");
  }
  Simulation run(map.with("duration_s: 11\nprotocol: {k: 2, max_compromised: 5, interval_s: 1}\n"
                          "traffic: {pps_per_router: 100, zipf: 0}"),
                 {.threads = 2});
  const scenario::Records records = run.finish();
  EXPECT_GT(records.statuses.at("e0").counters().traces(), 5 * limits::kTracesPerSecond);
  EXPECT_EQ(records.report.figures.at("honest_lossy"), 0);
}

}  // namespace
}  // namespace tallymesh::sim
