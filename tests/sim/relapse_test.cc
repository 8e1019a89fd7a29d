// A starving stream has gone back to a suspect, whose link then fails again. Whose failure is that?
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "sim/simulation.h"

namespace tallymesh::sim {
namespace {

// Two cuts make `wide` a suspect. The stream does not fit by `thin`, and copies bring it back at second 16.
// Returns what arrives in the half minute that begins 12 s after the event.
double share_delivered_after(int at_s, std::string_view event, std::string_view earlier_events = "") {
  const std::string text = fmt::format(R"(
duration_s: {}
traffic: {{pps_per_router: 0, streams: [{{name: acme, customer: acme, from: a, to: z, pps: 200, size: 1000}}]}}
events: [{{at_s: 10, cut: [[wide, z]], for_s: 0.5}}, {{at_s: 13, cut: [[wide, z]], for_s: 0.5}}, {}
         {{at_s: {}, {}, for_s: 3}}]
topology:
  routers: [{{name: a}}, {{name: wide}}, {{name: thin}}, {{name: z}}]
  links:
    - {{ends: [a, wide], cost: 1, delay_ms: 2, capacity_mbps: 10}}
    - {{ends: [wide, z], cost: 1, delay_ms: 2, capacity_mbps: 10}}
    - {{ends: [a, thin], cost: 2, delay_ms: 2, capacity_mbps: 0.3}}
    - {{ends: [thin, z], cost: 2, delay_ms: 2, capacity_mbps: 0.3}})",
                                       at_s + 42, earlier_events, at_s, event);
  const scenario::Records records = Simulation(scenario::parse_scenario(text)).finish();
  scenario::StreamRow sum;
  for (const scenario::StreamRow& row : records.streams) {
    if (row.t >= records.run.started_at + at_s + 12) sum += row;
  }
  return static_cast<double>(sum.delivered) / static_cast<double>(sum.sent);
}

// Each follows an acquittal. `wide` then owes more copies than the ingress has, so it is the end of its pause that
// brings the stream back, at second 46.
constexpr std::string_view kTwoRelapses =
    "{at_s: 20, cut: [[wide, z]], for_s: 3}, {at_s: 33, cut: [[wide, z]], for_s: 3},";

TEST(ASuspect, IsNotShunnedForLongerBecauseTheRouterBesideItPauses) {
  EXPECT_GT(share_delivered_after(28, "pause: [z]"), 0.8);
  EXPECT_GT(share_delivered_after(48, "pause: [z]", kTwoRelapses), 0.8);
}

TEST(ASuspect, IsShunnedForLongerIfOnlyItsOwnLinkFails) {
  EXPECT_LT(share_delivered_after(48, "cut: [[wide, z]]", kTwoRelapses), 0.5);
}

}  // namespace
}  // namespace tallymesh::sim
