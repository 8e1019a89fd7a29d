// Sends the same packets through each scheme, checks its answer against what was done to them, and prints what it
// cost as Markdown. Exits with 1 if an answer is wrong.
#include <fmt/core.h>
#include <malloc.h>

#include <ctime>
#include <functional>
#include <random>

#include "tallies/scheme.h"

namespace tallymesh::bench {
namespace {

constexpr size_t kCustomers = 4;
constexpr Duration kTail = 6s;  // without traffic, for the last reports
constexpr int kRepeats = 5;

struct Load {
  double packets_per_second;
  Duration duration;
  std::map<Fate, double> chances;
};

struct Result {
  Findings truth;
  Findings found;
  Costs costs;
  uint64_t packets = 0;
  double cpu_s = 0;
  size_t most_memory = 0;
};

size_t memory_in_use() { return mallinfo2().uordblks + mallinfo2().hblkhd; }

Fate draw(const Load& load, std::mt19937_64& dice) {
  double thrown = static_cast<double>(dice() >> 11) * 0x1p-53;
  for (const auto& [fate, chance] : load.chances) {
    if ((thrown -= chance) < 0) return fate;
  }
  return Fate::kArrives;
}

void enter(Findings& truth, CustomerId customer, Fate fate) {
  if (fate == Fate::kOverflows) ++truth.noted;
  if (fate == Fate::kDropped || fate == Fate::kReplaced) ++truth.harm[customer].dropped;
  if (fate == Fate::kAltered) ++truth.harm[customer].altered;
  if (fate == Fate::kEchoed || fate == Fate::kReplaced) ++truth.harm[customer].invented;
}

// Weighing the heap is slow, so a run gives either memory or time.
Result run(std::unique_ptr<Scheme> scheme, const Load& load, bool weighs = false) {
  Result result;
  std::mt19937_64 dice(1);
  Buffer payload(kPayload);
  const size_t memory_before = memory_in_use();
  const std::clock_t began = std::clock();
  for (Duration now{}; now < load.duration + kTail; now += 5ms) {
    const auto due = static_cast<uint64_t>(load.packets_per_second * seconds(std::min(now, load.duration)));
    for (; result.packets < due; ++result.packets) {
      const auto customer = static_cast<CustomerId>(dice() % kCustomers);
      const Fate fate = now > 1s && now < load.duration - 1s ? draw(load, dice) : Fate::kArrives;
      store(payload.data(), customer);
      scheme->carry(payload, fate);
      enter(result.truth, customer, fate);
    }
    if (weighs && now % 200ms == 0s)
      result.most_memory = std::max(result.most_memory, std::max(memory_in_use(), memory_before) - memory_before);
    scheme->advance(now);
  }
  result.cpu_s = static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC;
  result.found = scheme->findings;
  result.costs = scheme->costs;
  return result;
}

// Sets and sketches see a congested packet as dropped: they cannot tell who lost it, or why.
uint64_t lost_in(const Findings& findings, bool has_notes) {
  uint64_t dropped = 0;
  for (const auto& [customer, harm] : findings.harm) dropped += harm.dropped + harm.altered + harm.invented;
  return has_notes ? (dropped == 0 ? findings.noted : 0) : dropped;
}

struct Design {
  std::string_view name;
  bool has_notes;
  std::function<std::unique_ptr<Scheme>(const Load&)> make;
};

const std::array<Design, 5> kDesigns = {{
    {"route tallies (ours)", true, [](const Load& load) { return make_route_tallies(0.9 * load.packets_per_second); }},
    {"keyed sums and notes", true,
     [](const Load&) { return make_digest_scheme(Summary::kKeyedSum, Scope::kSegments); }},
    {"full sets", false, [](const Load&) { return make_digest_scheme(Summary::kFullSet, Scope::kSegments); }},
    {"sketches", false, [](const Load&) { return make_digest_scheme(Summary::kSketch, Scope::kSegments); }},
    {"sketch, route's ends only", false,
     [](const Load&) { return make_digest_scheme(Summary::kSketch, Scope::kRoute); }},
}};

bool print_costs(const Design& design, const Load& load) {
  Result result = run(design.make(load), load, true);
  for (int repeat = 0; repeat < kRepeats; ++repeat)
    result.cpu_s = std::min(result.cpu_s, run(design.make(load), load).cpu_s);
  const Costs& costs = result.costs;
  const auto share = [](auto part, auto whole) { return static_cast<double>(part) / static_cast<double>(whole); };
  const bool is_right = lost_in(result.found, design.has_notes) == result.truth.noted;
  fmt::print("| {} | {:.0f}% | {} | {:.0f} | {:.1f} | {:.3f}% | {} | {} | {} |\n", load.packets_per_second,
             100 * load.chances.at(Fate::kOverflows), design.name, 1e9 * share(result.cpu_s, result.packets),
             share(costs.public_key_operations, seconds(load.duration)),
             100 * share(costs.bytes, result.packets * kPayload * (kRouters - 1)), result.most_memory >> 10,
             costs.differences ? fmt::format("{:.2f}", share(costs.symbols, costs.differences)) : "",
             is_right ? "yes" : "NO");
  return is_right;
}

// A forgery that comes after its number has been reported on is counted, but laid to no customer.
bool is_true_but_for_strays(Findings found, const Findings& truth) {
  Findings::Harm& strays = found.harm[kAllCustomers];
  for (const auto& [customer, harm] : truth.harm) {
    for (auto& invented = found.harm[customer].invented; invented < harm.invented && strays.invented > 0; ++invented)
      --strays.invented;
  }
  if (strays == Findings::Harm()) found.harm.erase(kAllCustomers);
  return found.harm == truth.harm;
}

// Returns whether our reports and the sketch both tell the truth.
bool print_harm(std::string_view attack, const std::map<Fate, double>& chances) {
  const Load load{5000, 20s, chances};
  Result ours = run(kDesigns.front().make(load), load);
  Result sketch = run(kDesigns.back().make(load), load);
  const auto text = [](const Findings::Harm& harm) {
    return fmt::format("{} / {} / {}", harm.dropped, harm.altered, harm.invented);
  };
  for (const auto& [customer, harm] : ours.truth.harm) {
    fmt::print("| {} | c{} | {} | {} | {} |\n", attack, static_cast<int>(customer), text(harm),
               text(ours.found.harm[customer]), text(sketch.found.harm[customer]));
  }
  fmt::print("| {} | no customer | | {} | |\n", attack, text(ours.found.harm[kAllCustomers]));
  return is_true_but_for_strays(ours.found, ours.truth) && sketch.found.harm == ours.truth.harm;
}

bool compare() {
  bool is_right = true;
  fmt::print(
      "| packets/s | loss | design | CPU, ns a packet | signatures and checks a second | bytes | memory, KiB | symbols "
      "a difference | exact |\n|---|---|---|---|---|---|---|---|---|\n");
  for (const auto& [rate, duration] : {std::pair(32.0, 600s), std::pair(5000.0, 30s)}) {
    for (const double loss : {0.0, 0.01, 0.05}) {
      for (const Design& design : kDesigns)
        is_right &= print_costs(design, {rate, duration, {{Fate::kOverflows, loss}}});
    }
  }
  fmt::print(
      "\nWho was hit: dropped / altered / invented.\n\n| attack | customer | truth | our reports | sketch "
      "|\n|---|---|---|---|---|\n");
  is_right &=
      print_harm("drop, alter, invent", {{Fate::kDropped, 0.02}, {Fate::kAltered, 0.005}, {Fate::kEchoed, 0.002}});
  print_harm("replace", {{Fate::kReplaced, 0.02}});  // whose an invented packet is, is a matter of definition
  return is_right;
}

}  // namespace
}  // namespace tallymesh::bench

int main() { return tallymesh::bench::compare() ? 0 : 1; }
