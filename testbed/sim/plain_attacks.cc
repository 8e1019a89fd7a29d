#include "sim/plain_attacks.h"

#include <fmt/format.h>

#include <algorithm>

#include "scenario/dice.h"

namespace tallymesh::sim {
namespace {

class PlainComposer {
 public:
  explicit PlainComposer(uint64_t seed) : dice_(scenario::Dice(seed)() + 2) {
    scenario_.name = fmt::format("plain-{}", seed);
    scenario_.seed = seed;
    scenario_.traffic.pps_per_router = 0;
  }

  scenario::Scenario compose() {
    scenario_.protocol.max_adjacent = pick({1, 2, 2, 3});
    scenario_.protocol.max_compromised = 3;
    const size_t length = 6 + dice_.below(11);
    for (size_t at = 0; at < length; ++at) add_router(fmt::format("r{}", at));
    for (size_t at = 1; at < length; ++at) link(id(at - 1), id(at));
    const size_t attackers = pick({1, 2, 2, 3});
    dice_.chance(0.5) ? draw_hubs(length, attackers) : draw_shortcuts(length, attackers);
    add_stream(id(0), id(length - 1));
    for (size_t more = pick({0, 0, 1, 3}); more > 0; --more)
      add_stream(id(dice_.below(length)), id(dice_.below(length)));
    draw_attacks();
    return scenario_;
  }

 private:
  template <typename T>
  T pick(std::initializer_list<T> choices) {
    return choices.begin()[dice_.below(choices.size())];
  }
  static RouterId id(size_t number) { return static_cast<RouterId>(number); }
  RouterId add_router(std::string name) {
    scenario_.topology.add_router({.name = std::move(name)});
    return id(scenario_.topology.size() - 1);
  }
  void link(RouterId a, RouterId b) {
    if (a != b && !scenario_.topology.link_between(a, b))
      scenario_.topology.add_link({{a, b}, pick<uint32_t>({10, 10, 30, 100}), 1ms});
  }
  void add_stream(RouterId from, RouterId to) {
    const std::string name = fmt::format("v{}", scenario_.traffic.streams.size());
    if (from != to) scenario_.traffic.streams.push_back({name, name, from, to, pick({10.0, 50.0, 50.0}), 200});
  }

  // Each lies on dozens of ways above the chain, some of them by further correct routers.
  void draw_hubs(size_t length, size_t count) {
    while (attackers_.size() < count) {
      attackers_.push_back(add_router(fmt::format("x{}", attackers_.size())));
      for (size_t links = 2 + dice_.below(7); links > 0; --links) link(attackers_.back(), id(dice_.below(length)));
    }
    for (size_t between = pick({0, 2, 4, 6}); between > 0; --between) {
      const RouterId router = add_router(fmt::format("u{}", between));
      link(router, id(dice_.below(length)));
      link(router, attackers_[dice_.below(count)]);
    }
  }

  // Each cuts out a part of the chain, alone or with its accomplices. So the clean way has some routers of each bad
  // one.
  void draw_shortcuts(size_t length, size_t count) {
    while (attackers_.size() < count) {
      const size_t from = dice_.below(length - 3);
      RouterId last = id(from);
      const size_t most = std::min<size_t>(scenario_.protocol.max_adjacent, count - attackers_.size());
      for (size_t row = 1 + dice_.below(most); row > 0; --row) {
        attackers_.push_back(add_router(fmt::format("x{}", attackers_.size())));
        scenario_.topology.add_link({{std::exchange(last, attackers_.back()), attackers_.back()}, 5, 1ms});
      }
      scenario_.topology.add_link({{last, id(from + 3 + dice_.below(length - 3 - from))}, 5, 1ms});
    }
  }

  attack::Attack draw_method() {
    using attack::Action, attack::Cover;
    return {.action = pick({Action::kDrop, Action::kDrop, Action::kAlter, Action::kMisroute}),
            .rate = pick({0.02, 0.2, 1.0, 1.0}),
            .customer = pick<std::string>({"", "v0"}),
            .cover = pick({Cover::kNone, Cover::kLie, Cover::kCongestion, Cover::kWire, Cover::kRestart,
                           Cover::kSilence, Cover::kSilence})};
  }

  void draw_attacks() {
    const auto gap = pick<Duration>({0s, 0s, 0s, 3s, 15s});
    const attack::Attack method = draw_method();
    const bool are_alike = dice_.chance(0.6);
    for (Duration at = 5s; const RouterId router : attackers_) {
      scenario_.events.push_back({.kind = scenario::Event::Kind::kAttack,
                                  .at = at,
                                  .routers = {{router}},
                                  .attack = are_alike ? method : draw_method()});
      scenario_.duration = at + 95s;
      at += gap;
    }
  }

  scenario::Dice dice_;
  scenario::Scenario scenario_;
  std::vector<RouterId> attackers_;
};

}  // namespace

scenario::Scenario plain_attack(uint64_t seed) { return PlainComposer(seed).compose(); }

}  // namespace tallymesh::sim
