#include "cli/whatif/network.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "operator/bad_input.h"
#include "operator/yaml.h"
#include "wire/packet.h"

namespace tallymesh::whatif {
namespace {

using verdict::Verdict;

constexpr double kMostBps = 1e13;  // of one bucket, by the word of a router that may lie
constexpr size_t kMostCustomers = 64;
constexpr size_t kLongestName = 64;

using Neighbors = std::map<std::pair<std::string, std::string>, const pb::Neighbor*>;

Neighbors neighbors_in(const incident::Accounts& accounts) {
  Neighbors all;
  for (const incident::Account& account : accounts.heard) {
    for (const pb::Neighbor& neighbor : account.status->neighbors()) all[{account.name, neighbor.name()}] = &neighbor;
  }
  return all;
}

void set_up(pb::Advertisement& says, size_t link, bool is_up) {
  std::string& bits = *says.mutable_up();
  bits.resize(std::max(bits.size(), link / 8 + 1));
  const int bit = 1 << link % 8;
  bits[link / 8] = static_cast<char>(is_up ? bits[link / 8] | bit : bits[link / 8] & ~bit);
}

std::optional<Verdict> verdict_named(std::string_view name) {
  for (const Verdict one :
       {Verdict::kCongested, Verdict::kUnstable, Verdict::kLossy, Verdict::kAccused, Verdict::kConvicted}) {
    if (verdict::name_of(one) == name) return one;
  }
  return std::nullopt;
}

}  // namespace

Network::Network(const pb::Status& map, const incident::Accounts& accounts) : f_(accounts.most_liars()) {
  add_routers(map);
  add_links(map, accounts);
  for (const auto& [id, router] : routers_) present_.topology.install({}, router.certificate, router.says, {});
  add_what_most_hold(accounts);
}

void Network::add_routers(const pb::Status& map) {
  for (const pb::KnownRouter& known : map.routers()) {
    const RouterId id = wire::router_id(known.id());
    if (!wire::is_router_id(known.id()) || routers_.contains(id) || !ids_.emplace(known.name(), id).second) continue;
    Router& router = routers_[id] = {known.name(), std::make_shared<wire::Certificate>()};
    *router.certificate = {.id = id, .name = known.name(), .has_prefixes = !known.prefixes().empty()};
    router.certificate->site = known.site();
    router.says.set_drained(known.drained());
  }
}

// The map has no capacities or drains of links, so those are their ends' word.
void Network::add_links(const pb::Status& map, const incident::Accounts& accounts) {
  const Neighbors neighbors = neighbors_in(accounts);
  const auto word_of = [&](RouterId from, RouterId to) -> const pb::Neighbor& {
    const auto found = neighbors.find({name_of(from), name_of(to)});
    return found == neighbors.end() ? pb::Neighbor::default_instance() : *found->second;
  };
  const auto is_heard = [&](RouterId from, RouterId to) { return neighbors.contains({name_of(from), name_of(to)}); };
  for (const pb::KnownLink& link : map.links()) {
    const auto a = id_of(link.ends(0));
    const auto b = id_of(link.ends(1));
    if (!a || !b || a == b || positions_.contains({*a, *b})) continue;
    const uint64_t bps = wire::lower_capacity(word_of(*a, *b).capacity_bps(), word_of(*b, *a).capacity_bps());
    for (const auto& [from, to] : {std::pair(*a, *b), std::pair(*b, *a)}) {
      Router& router = routers_.at(from);
      set_up(router.says, router.certificate->links.size(), link.is_up());
      router.certificate->links.push_back({to, std::clamp<uint32_t>(link.cost(), 1, UINT16_MAX), bps});
      const bool is_drained = is_heard(from, to) ? word_of(from, to).drained_here() : word_of(to, from).drained();
      if (is_drained) router.says.add_drained_links(number(to));
      positions_[{from, to}] = links_.size();
      links_.push_back({from, to, static_cast<double>(bps), is_heard(from, to) || is_heard(to, from)});
    }
  }
}

void Network::add_what_most_hold(const incident::Accounts& accounts) {
  using Held = std::pair<std::string, Names>;  // a verdict or a kind of order, and its routers
  std::map<Held, size_t> holders;
  for (const incident::Account& account : accounts.heard) {
    std::set<Held> held;
    for (const pb::Exclusion& one : account.status->exclusions())
      held.emplace(one.verdict(), incident::names_of(one.routers()));
    for (const pb::StandingOrder& one : account.status->orders())
      held.emplace(one.kind(), incident::names_of(one.routers()));
    for (const Held& one : held) ++holders[one];
  }
  for (const auto& [held, count] : holders) {
    Route subject;
    for (const std::string& name : held.second) subject.push_back(id_of(name).value_or(kAnyRouter));
    if (2 * count <= accounts.heard.size() || subject.empty() || subject.front() == kAnyRouter ||
        subject.back() == kAnyRouter)
      continue;
    const auto verdict = verdict_named(held.first);
    if (held.first == "avoid") present_.avoided.push_back(subject);
    if (verdict == Verdict::kCongested) present_.congested.insert(subject[0]);
    if (verdict > Verdict::kCongested) add_verdict(*verdict, subject, present_.verdicts);
  }
}

void Network::add_verdict(Verdict verdict, const Route& subject, verdict::Records& records) const {
  verdict::Record record{.kind = verdict::Record::Kind::kDeclaration, .verdict = verdict};
  for (const RouterId router : subject) record.parties.push_back({router, 1, std::to_string(number(router))});
  records.emplace(std::to_string(records.size()), std::move(record));
}

void Network::add_traffic(const std::string& ingress, const pb::Traffic& traffic) {
  std::set<RouterId> egresses;
  for (const pb::Traffic::Egress& egress : traffic.egresses()) {
    const uint32_t count = egress.bucket_count();
    if (egress.shares().empty() || egress.shares_size() > static_cast<int>(count) || count > limits::kMostBuckets)
      continue;
    const Route first = wire::route_of(egress.shares(0).routers());
    if (first.size() < 2 || first.front() != id_of(ingress) || first.back() == first.front() ||
        !routers_.contains(first.back()) || !egresses.insert(first.back()).second)
      continue;
    Demand& demand = demands_.emplace_back(Demand{first.front(), first.back()});
    for (const std::string& name : egress.customers()) {
      if (demand.customers.size() < kMostCustomers) demand.customers.push_back(name.substr(0, kLongestName));
    }
    for (const pb::Traffic::Share& share : egress.shares()) {
      std::optional<Path> path = path_of(wire::route_of(share.routers()));
      if (path && path->route.front() == demand.from && path->route.back() == demand.to)
        add_share(share, paths_.emplace_back(std::move(*path)), count);
    }
  }
}

void Network::add_share(const pb::Traffic::Share& share, const Path& path, uint16_t bucket_count) {
  for (int at = 0; at < std::min({share.buckets_size(), share.bps_size(), int{bucket_count}}); ++at) {
    if (!(share.bps(at) > 0) || share.buckets(at) >= bucket_count) continue;
    flows_.push_back({&path, std::min<double>(share.bps(at), kMostBps), static_cast<uint32_t>(demands_.size() - 1),
                      static_cast<uint16_t>(share.buckets(at)), bucket_count, share.is_detour()});
  }
}

std::optional<Path> Network::path_of(Route route) const {
  if (route.size() < 2 || route.size() > wire::kMaxRoute) return std::nullopt;
  Path path{std::move(route)};
  for (size_t at = 1; at < path.route.size(); ++at) {
    const auto found = positions_.find({path.route[at - 1], path.route[at]});
    if (found == positions_.end()) return std::nullopt;
    path.links.push_back(found->second);
  }
  return path;
}

std::optional<RouterId> Network::id_of(const std::string& name) const {
  const auto found = ids_.find(name);
  return found == ids_.end() ? std::nullopt : std::optional(found->second);
}

std::vector<RouterId> Network::routers() const {
  std::vector<RouterId> all;
  all.reserve(ids_.size());
  for (const auto& [name, id] : ids_) all.push_back(id);
  return all;
}

Route Network::subject_named(const std::string& text) const {
  const Names names = absl::StrSplit(text, ':');
  if (names.size() > 2) throw BadInput(fmt::format("'{}' is neither a router, nor a link written as a:b", text));
  Route subject;
  for (const std::string& name : names) {
    if (const auto id = id_of(name)) {
      subject.push_back(*id);
      continue;
    }
    std::vector<std::string_view> known;
    for (const auto& entry : ids_) known.emplace_back(entry.first);
    throw BadInput(fmt::format("there is no router '{}'; {}", name, suggest(name, known)));
  }
  if (names.size() == 2 && !path_of(subject)) throw BadInput(fmt::format("{} has no link to {}", names[0], names[1]));
  return subject;
}

Conditions Network::after(std::span<const Change> changes) const {
  Conditions then = present_;
  std::map<RouterId, pb::Advertisement> advertised;
  for (const auto& [kind, subject] : changes) {
    const bool is_link = subject.size() == 2;
    const Router& router = routers_.at(subject[0]);
    pb::Advertisement& says = advertised.try_emplace(subject[0], router.says).first->second;
    if (kind == Change::Kind::kConvict) {
      add_verdict(is_link ? Verdict::kAccused : Verdict::kConvicted, subject, then.verdicts);
    } else if (kind == Change::Kind::kDrain) {
      is_link ? says.add_drained_links(number(subject[1])) : says.set_drained(true);
    } else if (is_link) {
      const auto& links = router.certificate->links;
      set_up(says, std::ranges::find(links, subject[1], &wire::Certificate::Link::neighbor) - links.begin(), false);
    } else {
      says.clear_up();
      then.lost.insert(subject[0]);
    }
  }
  for (const auto& [id, says] : advertised) then.topology.install({}, routers_.at(id).certificate, says, {});
  return then;
}

}  // namespace tallymesh::whatif
