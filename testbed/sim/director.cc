#include "sim/director.h"

#include <algorithm>

#include "sim/clock.h"

namespace tallymesh::sim {

using scenario::Event;
using Kind = Event::Kind;

Director::Director(Surroundings& surroundings, std::deque<Machine>& machines)
    : world_(surroundings), scenario_(world_.plan.scenario()), machines_(machines), timeline_(scenario_) {}

void Director::act(Duration now) {
  const bool verdict_stored = std::ranges::any_of(machines_, &Machine::has_stored_a_verdict);
  for (const auto cue : timeline_.due(now - world_.start.value_or(now), verdict_stored)) {
    cue.begins ? begin(cue.event, now) : end(cue.event);
  }
  submit_pardons();
  if (world_.options.has_operator && looks_.due(monotonic_time(now))) follow_the_guide();
  if (scenario_.operator_resumes && attendances_.due(monotonic_time(now))) attend();
}

void Director::wind_down(Duration now) {
  for (const auto cue : timeline_.due(now - world_.start.value_or(now), /*verdict_stored=*/false)) {
    if (!cue.begins && targets_.contains(cue.event)) end(cue.event);
  }
}

Route Director::route_of(size_t stream) const {
  Router* ingress = machine(scenario_.traffic.streams[stream].from).router();
  return ingress ? ingress->route_of(scenario::sample_packet(world_.plan, stream)) : Route{};
}

void Director::begin(size_t index, Duration now) {
  const Event& event = scenario_.events[index];
  const auto& targets = targets_[index] = resolve(event, scenario_, [&](size_t stream) { return route_of(stream); });
  faults_.push_back({.t = unix_seconds(now),
                     .until = event.lasts ? std::optional(unix_seconds(now + *event.lasts)) : std::nullopt,
                     .kind = std::string(name_of(event.kind)),
                     .routers = scenario_.topology.names(targets.routers),
                     .event = index});
  for (const auto [from, to] : targets.wires) {
    const std::span wires = world_.network.wires(from, to);
    for (size_t circuit = 0; circuit < wires.size(); ++circuit) {
      if (event.circuit.value_or(circuit) == circuit) wires[circuit].begin(index, event);
    }
  }
  for (const RouterId router : targets.routers) begin_at(router, event, now);
  if (event.kind == Kind::kSurge) surge(event, event.factor);
  if (event.kind == Kind::kAttack) begin_attack(index, now);
}

void Director::end(size_t index) {
  const Event& event = scenario_.events[index];
  for (const auto [from, to] : targets_[index].wires) {
    for (scenario::Wire& wire : world_.network.wires(from, to)) wire.end(index);
  }
  for (const RouterId router : targets_[index].routers) end_at(router, index);
  if (event.kind == Kind::kSurge) surge(event, 1 / event.factor);
}

void Director::begin_at(RouterId router, const Event& event, Duration now) {
  switch (event.kind) {
    case Kind::kCrash:
      if (event.reboot) machine(router).lose_memory();
      return machine(router).crash(event.disk);
    case Kind::kPause:
      return machine(router).pause();
    case Kind::kClockStep:
      return machine(router).step_clock(event.step);
    case Kind::kDiskFull:
      return machine(router).disk().fill();
    case Kind::kDrain:
      return machine(router).drain(true);
    case Kind::kPardon:
      return pardon(router, now);
    default:
      return;
  }
}

void Director::end_at(RouterId router, size_t index) {
  switch (const Event& event = scenario_.events[index]; event.kind) {
    case Kind::kCrash:
      return machine(router).restore_power();
    case Kind::kPause:
      return machine(router).resume();
    case Kind::kClockStep:
      return machine(router).step_clock(-event.step);
    case Kind::kDiskFull:
      return machine(router).disk().make_room();
    case Kind::kDrain:
      return machine(router).drain(false);
    case Kind::kAttack:
      return machine(router).intruder()->attacker().end_harm(index);
    default:
      return;
  }
}

void Director::begin_attack(size_t index, Duration now) {
  attack::Attack attack = scenario_.events[index].attack;
  attack.routers = targets_[index].routers;
  attack.victims = targets_[index].victims;
  compromised_.insert(attack.routers.begin(), attack.routers.end());
  share_keys();
  for (const RouterId router : attack.routers) {
    machine(router).intruder()->attacker().begin(index, attack, monotonic_time(now));
  }
}

void Director::share_keys() {
  for (const RouterId router : compromised_) {
    const uint32_t generation = world_.generations[number(router)];
    const attack::Member member{router, world_.plan.key_seed(router, generation),
                                world_.plan.certificate(router, generation)};
    for (const RouterId other : compromised_) machine(other).intruder()->attacker().enlist(member);
  }
}

void Director::surge(const Event& event, double factor) {
  if (const auto customer = world_.plan.customer(event.customer)) {
    for (Machine& machine : machines_) machine.customers().surge(*customer, factor);
  }
}

// The router restarts with a new key. An attacker in it stays, and learns that key too.
void Director::pardon(RouterId router, Duration now) {
  pb::Status asked;
  for (Machine& machine : machines_) {
    if (machine.router() && !machine.is_paused()) asked.MergeFrom(machine.router()->status(Router::Detail::kFull));
  }
  pardons_.push_back(world_.plan.pardon(router, ++world_.generations[number(router)], true_time(now), asked));
  machine(router).crash(scenario::Disk::kKept);
  machine(router).restore_power();
  share_keys();
}

// The operator tells every router that answers, and tries again as long as none does.
void Director::submit_pardons() {
  std::erase_if(pardons_, [&](const pb::Signed& pardon) {
    return std::ranges::count_if(machines_, [&](Machine& machine) {
             return machine.router() && !machine.is_paused() && machine.router()->submit_pardon(pardon).empty();
           }) > 0;
  });
}

// One word to one correct router when every host has lost its mark and all are back, and one to each host without NTP.
void Director::follow_the_guide() {
  bool may_begin_history = std::ranges::none_of(machines_, &Machine::has_history);
  for (size_t id = 0; id < machines_.size(); ++id) {
    const bool would_tell_others = !compromised_.contains(wire::router_id(id));
    may_begin_history &= !machines_[id].resume_if_due(may_begin_history && would_tell_others);
  }
}

// A compromised router can stay away for ever, and keep those behind it away. A mesh that has lost every mark then
// waits by design, so the operator does as the alarm says. Any other wait is left alone, for the checks to find.
void Director::attend() {
  for (const RouterId router : scenario_.topology.ids()) {
    Machine& asking = machine(router);
    if (!asking.asks_to_resume() || asking.is_paused() || compromised_.contains(router)) continue;
    if (waits_only_for_attackers(router)) asking.router()->resume(/*despite_partition=*/true);
  }
}

bool Director::waits_only_for_attackers(RouterId router) const {
  std::vector<RouterId> near{router};  // no attacker can keep these from it
  for (size_t next = 0; next < near.size(); ++next) {
    for (const RouterId neighbor : scenario_.topology.neighbors(near[next])) {
      if (!compromised_.contains(neighbor) && std::ranges::count(near, neighbor) == 0) near.push_back(neighbor);
    }
  }
  const pb::Status status = machine(router).router()->status(Router::Detail::kBrief);
  const std::vector<std::string> names = scenario_.topology.names(near);
  return !status.waits_for().empty() && std::ranges::find_first_of(names, status.waits_for()) == names.end();
}

}  // namespace tallymesh::sim
