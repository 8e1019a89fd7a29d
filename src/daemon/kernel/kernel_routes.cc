#include "daemon/kernel/kernel_routes.h"

#include <linux/rtnetlink.h>

#include <numeric>

namespace tallymesh {
namespace {

// All that the kernel compares with a route's TOS. So a route that names other bits is never used.
constexpr uint8_t kTosBits = 0x1c;

template <typename List, typename Test>
void remove_all(List& list, const Test& test) {
  list.erase(std::remove_if(list.begin(), list.end(), test), list.end());
}

}  // namespace

void KernelRoutes::apply(const KernelChange& change) {
  ++changes_;
  last_asked_.reset();
  std::visit([this](const auto& kind) { on(kind); }, change);
  has_other_tables_ = other_prefixes_ > 0;
}

void KernelRoutes::on(const RouteChange& change) {
  const Selector selector{change.source.length, change.source.address, change.tos};
  const bool is_selective = selector.source_length > 0 || selector.tos != 0;
  Table& table = change.table == RouteChange::kMainTable ? main_ : others_[change.table];
  Shard& shard = is_selective ? table.selective[selector] : table.shards[shard_of(change.prefix)];
  Entries& entries = shard[change.prefix];
  count_in(table, entries, -1);
  remove_all(entries, std::bind_front(&KernelRoutes::went_with_its_object, this));
  edit(entries, change);
  count_in(table, entries, +1);
  if (!entries.empty()) return void(table.lengths[wire::is_ipv4(change.prefix.address)].insert(change.prefix.length));
  shard.erase(change.prefix);
  if (is_selective && shard.empty()) table.selective.erase(selector);
}

void KernelRoutes::count_in(Table& table, const Entries& entries, int sign) {
  if (!counts(entries)) return;
  table.prefixes += sign;
  if (&table == &main_) return;
  other_prefixes_ += sign;
  for (const Entry& entry : entries) {
    if (const auto target = targets_.find(entry.target); target != targets_.end())
      target->second.uses_in_other_tables += sign;
  }
}

void KernelRoutes::edit(Entries& entries, const RouteChange& change) {
  using Kind = RouteChange::Kind;
  const Entries named = entries_for(change);
  const auto is_rival = [&](const Entry& one) { return one.metric == change.metric; };
  const auto is_named = [&](const Entry& one) {
    return is_rival(one) && std::ranges::count(named, one.route, &Entry::route) > 0;
  };
  const auto place_of = [&](const auto& test) { return std::ranges::find_if(entries, test) - entries.begin(); };
  const auto end = std::ssize(entries);
  if (change.kind == Kind::kListed) {  // after those that this dump has listed. Two routes may look the same
    remove_all(entries, [&](const Entry& one) { return is_named(one) && (one.joins() || one.pass != pass()); });
    const auto place = place_of([&](const Entry& one) { return one.pass != pass(); });
    return void(entries.insert(entries.begin() + place, named.begin(), named.end()));
  }
  const bool joins = change.hops[0].route & RouteChange::kJoins;
  auto place = place_of(is_named);
  if (change.has_rivals && place < end && !joins) is_in_doubt_ = true;
  if (const auto first = place_of(is_rival); first < end && change.kind >= Kind::kReplace) {
    const auto is_another = [&](const Entry& one) { return is_rival(one) && !one.is_beside(entries[first]); };
    const bool is_twice = std::ranges::count_if(entries, is_named) > std::ssize(named);
    if (is_twice || std::ranges::any_of(entries, is_another)) is_in_doubt_ = true;
    if (change.kind == Kind::kReplace && (joins || place == end)) {  // the first of its kind, or else the first
      const auto alike = place_of([&](const Entry& one) { return is_rival(one) && one.joins() == joins; });
      place = alike < end ? alike : first;
      remove_all(entries, [old = entries[place]](const Entry& one) { return one.is_beside(old); });
    }
  }
  if (place == end && change.kind == Kind::kPrepend) place = 0;
  remove_all(entries, is_named);
  if (change.kind == Kind::kDelete) return;
  entries.insert(entries.begin() + std::min(place, std::ssize(entries)), named.begin(), named.end());
}

KernelRoutes::Entries KernelRoutes::entries_for(const RouteChange& change) {
  Entries entries;
  for (const auto& [gateway, weight, route] : change.hops) {
    Serial target = kElsewhere;
    if (gateway) {
      Serial& serial = gateways_[*gateway];
      if (serial == 0) targets_[serial = ++last_serial_].says.gateway = gateway;
      target = serial;
    } else if (change.object != 0) {
      const auto object = objects_.find(change.object);
      if (object == objects_.end()) continue;
      target = object->second;
    }
    entries.push_back({change.metric, route, target, change.is_last_resort, change.preference, weight, pass()});
  }
  return entries;
}

void KernelRoutes::on(const ObjectChange& change) {
  Serial& serial = objects_[change.object];
  if (change.is_deleted) {
    // Its routes go without a word, and would keep has_other_tables() true.
    if (serial != 0 && targets_.at(serial).uses_in_other_tables > 0) is_in_doubt_ = true;
    targets_.erase(serial);
    objects_.erase(change.object);
    return;
  }
  if (serial == 0) serial = ++last_serial_;
  Target& target = targets_[serial];
  target.says = change;
  target.pass = pass();
}

void KernelRoutes::on(const LocalChange& change) {
  if (change.is_deleted) {
    local_.erase(change.prefix);
    local_passes_.erase(change.prefix);
  } else {
    local_[change.prefix] = true;
    local_passes_[change.prefix] = pass();
  }
}

void KernelRoutes::sweep_table(uint32_t id, Table& table, const Sweep& sweep) {
  const auto is_gone = [&](auto& route) {
    count_in(table, route.second, -1);
    remove_all(route.second,
               [&](const Entry& entry) { return entry.pass != pass() && !listed_.gaps->may_hide(id, route.first); });
    count_in(table, route.second, +1);
    return route.second.empty();
  };
  absl::erase_if(table.shards[sweep.shard], is_gone);
  if (sweep.shard > 0) return;
  for (auto& [selector, shard] : table.selective) absl::erase_if(shard, is_gone);
  std::erase_if(table.selective, [](const auto& one) { return one.second.empty(); });
}

void KernelRoutes::on(const Listed& listed) {
  listed_ = listed;
  unread_ = unread_ ? unread_->common_with(*listed.gaps) : *listed.gaps;
}

void KernelRoutes::on(const Sweep& sweep) {
  sweep_table(RouteChange::kMainTable, main_, sweep);
  for (auto& [id, table] : others_) sweep_table(id, table, sweep);
  if (sweep.shard > 0) return;
  std::erase_if(others_, [](const auto& one) {
    return one.second.selective.empty() && std::ranges::all_of(one.second.shards, &Shard::empty);
  });
  for (const auto& [prefix, named] : std::vector(local_passes_.begin(), local_passes_.end())) {
    if (named != pass() && !listed_.gaps->may_hide(RT_TABLE_LOCAL, prefix))
      on(LocalChange{prefix, /*is_deleted=*/true});
  }
  absl::erase_if(objects_, [&](const auto& object) {
    return listed_.has_all_objects && targets_.at(object.second).pass != pass() && targets_.erase(object.second) > 0;
  });
}

absl::InlinedVector<uint32_t, 2> KernelRoutes::metrics_of_last_resorts(const wire::Prefix& prefix) const {
  absl::InlinedVector<uint32_t, 2> metrics;
  const Shard& shard = main_.shards[shard_of(prefix)];
  const auto route = shard.find(prefix);
  if (route == shard.end()) return metrics;
  for (const Entry& entry : route->second) {
    if (entry.is_last_resort && !went_with_its_object(entry)) metrics.push_back(entry.metric);
  }
  return metrics;
}

// By the hash's top bits, as the shard itself goes by the low ones.
size_t KernelRoutes::shard_of(const wire::Prefix& prefix) {
  return absl::Hash<wire::Prefix>()(prefix) / (SIZE_MAX / kShards + 1);
}

const wire::NextHops& KernelRoutes::next_hops(const wire::IpHeader& header) {
  if (last_asked_ && last_asked_->hosts == header.hosts && last_asked_->destination == header.destination &&
      last_asked_->source == header.source && last_asked_->traffic_class == header.traffic_class) {
    return last_answer_;
  }
  last_asked_ = header;
  return last_answer_ = next_hops_in(main_, header);
}

KernelRoutes::Answers KernelRoutes::answers(const wire::IpHeader& header) {
  Answers answers;
  const auto add = [&](const wire::NextHops& hops) {
    if (!hops.empty() && std::ranges::count(answers, hops) == 0) answers.push_back(hops);
  };
  add(next_hops(header));
  for (const auto& [id, table] : others_) {
    if (table.prefixes > 0) add(next_hops_in(table, header));
  }
  return answers;
}

wire::NextHops KernelRoutes::answer_of(uint32_t table, const wire::IpHeader& header) const {
  if (table == RouteChange::kMainTable) return next_hops_in(main_, header);
  return others_.contains(table) ? next_hops_in(others_.at(table), header) : wire::NextHops();
}

std::optional<uint8_t> KernelRoutes::longest_route_to(const wire::Address& address) const {
  const auto longest_in = [&](const Table& table) -> std::optional<uint8_t> {
    for (const uint8_t length : table.lengths[wire::is_ipv4(address)]) {
      const wire::Prefix prefix = wire::Prefix::covering(address, length);
      const Shard& shard = table.shards[shard_of(prefix)];
      if (const auto route = shard.find(prefix); route != shard.end() && !best_hops(route->second).empty())
        return length;
    }
    return std::nullopt;
  };
  auto longest = longest_in(main_);
  for (const auto& [id, table] : others_) longest = std::max(longest, longest_in(table));
  return longest;
}

wire::NextHops KernelRoutes::next_hops_in(const Table& table, const wire::IpHeader& header) const {
  Hops hops = find(table, header);
  if (hops.empty()) return {};

  // Not by ports, as fragments and errors have none, and must reach the same host behind an anycast address.
  const auto add_weight = [](uint64_t sum, const Hop& hop) { return sum + hop.weight; };
  uint64_t point = std::accumulate(hops.begin(), hops.end(), uint64_t{0}, add_weight) * header.hosts >> 32;
  auto* first = hops.begin();
  for (; point >= first->weight; ++first) point -= first->weight;
  std::rotate(hops.begin(), first, hops.end());
  wire::NextHops answer;
  for (const auto& hop : hops) answer.push_back(hop.gateway == Gateway{} ? header.destination : hop.gateway);
  return answer;
}

bool KernelRoutes::Selector::fits(const wire::IpHeader& header) const {
  return (tos == 0 || tos == (header.traffic_class & kTosBits)) &&
         wire::Prefix::covering(header.source, source_length).address == source;
}

KernelRoutes::Hops KernelRoutes::find(const Table& table, const wire::IpHeader& header) const {
  const auto is_gone = std::bind_front(&KernelRoutes::went_with_its_object, this);
  for (const uint8_t length : table.lengths[wire::is_ipv4(header.destination)]) {
    const wire::Prefix prefix = wire::Prefix::covering(header.destination, length);
    const auto hops_in = [&](const Shard& shard) {
      const auto route = shard.find(prefix);
      return route == shard.end() ? Hops() : best_hops(route->second);
    };
    bool has_any = false;
    bool has_one_that_fits = false;
    for (const auto& [selector, shard] : table.selective) {
      const auto route = shard.find(prefix);
      if (route == shard.end() || std::ranges::all_of(route->second, is_gone)) continue;
      has_any = true;
      if (!selector.fits(header)) continue;
      has_one_that_fits = true;
      if (Hops hops = hops_in(shard); !hops.empty()) return hops;
    }
    // In IPv6, routes for some sources hide their prefix's plain route from all others, unless it is the default.
    if (has_any && !has_one_that_fits && length > 0 && !wire::is_ipv4(prefix.address)) continue;
    if (Hops hops = hops_in(table.shards[shard_of(prefix)]); !hops.empty()) return hops;
  }
  return {};
}

// In an order of their own, so that a resync moves no flow.
KernelRoutes::Hops KernelRoutes::best_hops(const Entries& entries) const {
  Hops best;
  const Entry* first = nullptr;
  for (const Entry& entry : entries) {
    Hops hops;
    if (!first || entry.is_before(*first)) add_hops(entry.target, entry.weight, hops);
    if (!hops.empty()) std::tie(first, best) = std::pair(&entry, std::move(hops));
  }
  for (const Entry& entry : entries) {
    if (first && &entry != first && entry.is_beside(*first)) add_hops(entry.target, entry.weight, best);
  }
  std::ranges::sort(best, {}, &Hop::gateway);
  return best;
}

// The kernel allows no group within a group.
void KernelRoutes::add_hops(Serial target, uint16_t weight, Hops& hops) const {
  const auto found = targets_.find(target);
  if (found == targets_.end()) return;
  const ObjectChange& says = found->second.says;
  if (says.gateway) hops.push_back({*says.gateway, weight});
  for (const auto& member : says.members) {
    const auto object = objects_.find(member.object);
    if (object == objects_.end()) continue;
    if (const auto& gateway = targets_.at(object->second).says.gateway) hops.push_back({*gateway, member.weight});
  }
}

bool KernelRoutes::counts(const Entries& entries) {
  return std::ranges::any_of(entries, [](const Entry& one) { return one.target != kElsewhere; });
}

}  // namespace tallymesh
