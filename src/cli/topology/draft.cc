#include "cli/topology/draft.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>
#include <set>
#include <tuple>
#include <utility>

#include "operator/bad_input.h"

namespace tallymesh::topology {
namespace {

using Link = Draft::Link;
using scenario::Node;

constexpr double kEarthRadiusKm = 6371;
constexpr double kFibreKmPerMs = 200 / 1.3;  // light in glass, on a path 30% longer than the great circle
constexpr double kCostPerHop = 10;
constexpr double kCostPerMs = 20;
constexpr double kFallbackDelayMs = 1;
constexpr size_t kLongestStem = 40;

std::optional<double> delay_between(const Node& a, const Node& b) {
  if (!a.lat || !a.lon || !b.lat || !b.lon) return std::nullopt;
  constexpr double kRadian = std::numbers::pi / 180;
  const double cosine = std::sin(*a.lat * kRadian) * std::sin(*b.lat * kRadian) +
                        std::cos(*a.lat * kRadian) * std::cos(*b.lat * kRadian) * std::cos((*a.lon - *b.lon) * kRadian);
  const double km = kEarthRadiusKm * std::acos(std::clamp(cosine, -1.0, 1.0));
  return std::max(0.1, std::round(10 * km / kFibreKmPerMs) / 10);
}

void fill_delays_and_costs(Draft& draft) {
  std::vector<double> known;
  for (Link& link : draft.links) {
    if (!link.delay_ms) link.delay_ms = delay_between(draft.routers[link.from], draft.routers[link.to]);
    if (link.delay_ms) known.push_back(*link.delay_ms);
  }
  std::ranges::sort(known);
  const double typical = known.empty() ? kFallbackDelayMs : known[known.size() / 2];
  if (known.size() < draft.links.size()) {
    draft.notes.push_back(fmt::format("links with no delay or coordinates were given {} ms", typical));
  }
  draft.note(std::ranges::count(draft.links, std::optional<double>(), &Link::cost), "link",
             "given a cost by the delay");
  for (Link& link : draft.links) {
    link.delay_ms = link.delay_ms.value_or(typical);
    link.cost = link.cost.value_or(std::round(kCostPerHop + kCostPerMs * *link.delay_ms));
  }
}

// All that leads from one router to another. Routing would use only the cheapest links, and all of those together.
struct Direction {
  void add(Link link) {
    link.circuits = {{static_cast<uint64_t>(std::min(link.capacity_bps, kHighestCapacityBps))}};
    if (links++ == 0 || link.cost < cheapest.cost) {
      cheapest = std::move(link);
    } else if (link.cost == cheapest.cost) {
      cheapest.capacity_bps += link.capacity_bps;
      cheapest.circuits.push_back(link.circuits[0]);
    }
  }

  Link cheapest;
  size_t links = 0;
};

// The costlier, with the lower of the capacities that are known.
Link worse_of(const Link& there, const Link& back) {
  const auto thinness = [](const Link& link) { return std::tuple(link.capacity_bps > 0, -link.capacity_bps); };
  const Link& thinner = thinness(back) > thinness(there) ? back : there;
  Link worse = there.cost == back.cost ? thinner : std::ranges::max(there, back, {}, &Link::cost);
  if (worse.capacity_bps == thinner.capacity_bps) return worse;
  worse.capacity_bps = thinner.capacity_bps;
  worse.circuits = thinner.circuits;
  return worse;
}

void merge_parallel_links(Draft& draft) {
  std::map<std::pair<size_t, size_t>, Direction> directions;
  for (Link link : std::exchange(draft.links, {})) {
    directions[{link.from, link.to}].add(link);
    std::swap(link.from, link.to);
    if (!link.directed.value_or(draft.directed)) directions[{link.from, link.to}].add(link);
  }

  size_t parallel = 0;
  size_t uneven_costs = 0;
  size_t uneven_capacities = 0;
  for (const auto& [ends, there] : directions) {
    const auto reverse = directions.find({ends.second, ends.first});
    if (reverse != directions.end() && ends.first > ends.second) continue;
    const Direction& back = reverse == directions.end() ? there : reverse->second;
    parallel += std::max(there.links, back.links) - 1;
    uneven_costs += there.cheapest.cost != back.cheapest.cost;
    uneven_capacities += there.cheapest.capacity_bps != back.cheapest.capacity_bps;
    draft.links.push_back(worse_of(there.cheapest, back.cheapest));
  }
  draft.note(parallel, "parallel link", "merged into the cheapest");
  draft.note(uneven_costs, "link", "given the higher of two different costs, one for each direction");
  draft.note(uneven_capacities, "link", "given the lower known of two different capacities, one for each direction");
}

// Keeps the costs' ratios: by the least power of ten that makes all whole, or else by all that 16 bits allow.
double cost_scale(Draft& draft) {
  constexpr double kNegligible = 1e-12;
  double highest = kNegligible;
  for (const Link& link : draft.links) highest = std::max(highest, *link.cost);
  double scale = 1;
  const auto is_whole = [&](const Link& link) {
    return std::abs(std::remainder(*link.cost * scale, 1)) <= kNegligible * *link.cost * scale;
  };
  while (highest * scale < UINT16_MAX && !std::ranges::all_of(draft.links, is_whole)) scale *= 10;
  scale = std::min(scale, UINT16_MAX / highest);
  if (scale != 1) draft.notes.push_back(fmt::format("costs were multiplied by {:g}, and rounded", scale));
  const auto vanishes = [&](const Link& link) { return std::lround(*link.cost * scale) == 0; };
  draft.note(std::ranges::count_if(draft.links, vanishes), "cost", "raised to 1, the least that a link can have");
  return scale;
}

std::vector<bool> largest_part(const Draft& draft) {
  std::vector<size_t> leader(draft.routers.size());
  std::iota(leader.begin(), leader.end(), 0);
  const auto part_of = [&](size_t router) {
    while (leader[router] != router) router = leader[router] = leader[leader[router]];
    return router;
  };
  for (const Link& link : draft.links) leader[part_of(link.from)] = part_of(link.to);

  std::vector<size_t> sizes(leader.size());
  for (size_t router = 0; router < leader.size(); ++router) ++sizes[part_of(router)];
  const size_t largest = std::ranges::max_element(sizes) - sizes.begin();
  std::vector<bool> inside(leader.size());
  for (size_t router = 0; router < leader.size(); ++router) inside[router] = part_of(router) == largest;
  return inside;
}

// "San+Jose,+CA" becomes "san-jose-ca".
std::string plain(std::string label) {
  std::ranges::replace_if(
      label, [](char c) { return !absl::ascii_isalnum(c) && c != '.' && c != '_'; }, ' ');
  const std::string words = absl::StrJoin(absl::StrSplit(label, ' ', absl::SkipEmpty()), "-");
  const size_t start = words.find_first_not_of(".-");
  return start == std::string::npos ? "" : absl::AsciiStrToLower(words.substr(start, kLongestStem));
}

void make_names_plain(Draft& draft) {
  std::set<std::string> taken;
  size_t renamed = 0;
  const auto is_foreign = [](const Node& router) { return !std::ranges::all_of(router.name, absl::ascii_isascii); };
  draft.note(std::ranges::count_if(draft.routers, is_foreign), "name", "stripped of letters beyond ASCII");
  for (Node& router : draft.routers) {
    router.site = plain(router.site);
    std::string stem = plain(router.name);
    if (stem.empty()) stem = "router";
    router.name = stem;
    for (int n = 2; !taken.insert(router.name).second; ++n) router.name = fmt::format("{}-{}", stem, n);
    renamed += router.name != stem;
  }
  draft.note(renamed, "repeated name", "given a number");
}

void note_left_out(Draft& draft, const std::vector<bool>& kept) {
  constexpr size_t kMostNamed = 10;
  std::vector<std::string_view> names;
  for (size_t router = 0; router < kept.size(); ++router) {
    if (!kept[router]) names.emplace_back(draft.routers[router].name);
  }
  const size_t count = names.size();
  if (count > kMostNamed) names.resize(kMostNamed + 1), names.back() = "...";
  draft.note(count, "router",
             fmt::format("left out, not being joined to the largest part: {}", fmt::join(names, ", ")));
}

// Otherwise they stay one link, with the sum of what is known.
bool can_be_circuits(std::span<const wire::Circuit> circuits) {
  const auto fits = [](const wire::Circuit& one) {
    return one.capacity_bps >= wire::kThinnestCircuitBps && one.capacity_bps <= wire::kWidestCircuitBps;
  };
  return circuits.size() > 1 && circuits.size() <= wire::kMostCircuits && std::ranges::all_of(circuits, fits);
}

scenario::Topology build(const Draft& draft, const std::vector<bool>& kept, double scale) {
  scenario::Topology topology;
  std::vector<RouterId> ids(kept.size());
  for (size_t router = 0; router < kept.size(); ++router) {
    if (kept[router]) ids[router] = topology.add_router(draft.routers[router]);
  }
  for (const Link& link : draft.links) {
    if (!kept[link.from]) continue;
    topology.add_link({.ends = {ids[link.from], ids[link.to]},
                       .cost = static_cast<uint32_t>(std::max(1L, std::lround(*link.cost * scale))),
                       .delay = Duration(std::lround(*link.delay_ms * 1000)),
                       .capacity_bps = static_cast<uint64_t>(std::min(link.capacity_bps, kHighestCapacityBps)),
                       .circuits = can_be_circuits(link.circuits) ? link.circuits : std::vector<wire::Circuit>()});
  }
  return topology;
}

}  // namespace

size_t Draft::router(const std::string& key) {
  const auto [entry, is_new] = positions.try_emplace(key, routers.size());
  if (is_new) routers.push_back({.name = key});
  return entry->second;
}

void Draft::note(size_t count, std::string_view thing, std::string_view fate) {
  if (count > 0) notes.push_back(fmt::format("{} {}{} {}", count, thing, count == 1 ? " was" : "s were", fate));
}

Imported settle(Draft draft, const Source& source) {
  const size_t loops = std::erase_if(draft.links, [](const Link& link) { return link.from == link.to; });
  draft.note(loops, "link", "left out for joining a router to itself");
  if (draft.links.empty()) throw BadInput(source.file, "there is no link between two routers; is this the right file?");
  if (draft.routers.size() > UINT16_MAX) throw BadInput(source.file, "there are over 65,535 routers; import a part");

  make_names_plain(draft);
  fill_delays_and_costs(draft);
  merge_parallel_links(draft);
  const std::vector<bool> kept = largest_part(draft);
  note_left_out(draft, kept);
  const double scale = cost_scale(draft);
  return {build(draft, kept, scale), std::move(draft.notes)};
}

std::optional<double> number_in(std::string_view text, double least, double most) {
  double value = 0;
  if (absl::SimpleAtod({text.data(), text.size()}, &value) && value >= least && value <= most) return value;
  return std::nullopt;
}

}  // namespace tallymesh::topology
