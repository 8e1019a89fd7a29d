// Attackers with no key at all, who can read and write the wire.
#include <gmock/gmock.h>

#include "attack/arena.h"
#include "wire/datagram.h"
#include "wire/signed.h"

namespace tallymesh::attack {
namespace {

// What anyone can make from a router's public certificate.
Buffer untagged_greeting(const scenario::Plan& plan, std::string_view sender) {
  pb::Greeting greeting;
  *greeting.mutable_identity() = wire::peek<pb::Certificate>(plan.certificate(id(sender))).value().identity();
  Buffer datagram;
  put(datagram, wire::DatagramType::kGreeting);
  put(datagram, id(sender));
  append(datagram, as_bytes(greeting.SerializeAsString()));
  append(datagram, Buffer(wire::kGreetingTagSize));
  return datagram;
}

void spray(sim::Simulation& run, Duration until) {
  const Buffer from_m2 = untagged_greeting(run.plan(), "m2");
  const Buffer from_m3 = untagged_greeting(run.plan(), "m3");
  for (; run.now() < until; run.run_until(run.now() + 5ms)) {
    run.inject("m3", from_m2);
    run.inject("m2", from_m3);
  }
}

TEST(AnOutsiderThatGreetsInANeighboursName, TakesNoLinkDown) {
  sim::Simulation run(Arena{.duration_s = 6}.scenario());
  spray(run, 5s);
  EXPECT_EQ(Outcome(run.finish()).failures_of_correct_links(), 0);
}

TEST(AnOutsiderThatGreetsInANeighboursName, KeepsNoLinkFromComingBack) {
  sim::Simulation run(Arena{.duration_s = 8, .events = {"{at_s: 1, crash: [m3], for_s: 2}"}}.scenario());
  spray(run, 6s);
  EXPECT_THAT(run.route_of_stream("acme"), testing::IsSupersetOf({id("m2"), id("m3")}));
  const pb::Status status = run.router("m3")->status(Router::Detail::kBrief);
  for (const pb::Neighbor& neighbor : status.neighbors()) EXPECT_EQ(neighbor.state(), "up") << neighbor.name();
}

TEST(AnOutsiderThatReplaysAndReflectsAllThatALinkEverCarried, ChangesNothing) {
  std::vector<Buffer> tape;
  sim::Options options;
  options.on_datagram = [&](RouterId from, RouterId to, Bytes datagram) {
    if (link_between(from, to) == link_between(id("m2"), id("m3"))) tape.emplace_back(datagram.begin(), datagram.end());
    return true;
  };
  sim::Simulation run(Arena{.duration_s = 12, .events = {"{at_s: 1, crash: [m3], for_s: 2}"}}.scenario(), options);
  run.run_until(6s);
  const uint64_t failures = run.router("m2")->counters().link_failures();
  for (const Buffer& datagram : std::vector(tape)) {
    run.inject("m2", datagram);
    run.inject("m3", datagram);
    run.run_until(std::min<Duration>(run.now() + 1ms, 11s));
  }
  run.run_until(12s);
  EXPECT_EQ(run.router("m2")->counters().link_failures(), failures);
  const Outcome outcome(run.finish());
  EXPECT_THAT(outcome.verdicts(), testing::IsEmpty());
  EXPECT_EQ(outcome.loss_since(6), 0);
}

}  // namespace
}  // namespace tallymesh::attack
