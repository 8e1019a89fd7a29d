// To ask a router changes nothing in it.
#include <gtest/gtest.h>

#include "sim/fuzz.h"
#include "sim/simulation.h"

namespace tallymesh::sim {
namespace {

TEST(AQuestion, LeavesARunAsItWouldHaveBeen) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    const scenario::Scenario scenario = random_scenario(seed, Mode::kAttacks);
    Simulation asked(scenario);
    for (Duration time = 0s; time < scenario.duration; time += 700ms) {
      asked.run_until(time);
      for (const auto& one : scenario.topology.routers()) {
        if (const Router* router = asked.router(one.name)) router->status(Router::Detail::kFull);
      }
    }
    EXPECT_TRUE(transcript_of(asked.finish()) == transcript_of(Simulation(scenario).finish())) << seed;
  }
}

}  // namespace
}  // namespace tallymesh::sim
