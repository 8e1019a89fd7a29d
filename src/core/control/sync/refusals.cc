#include "control/sync/refusals.h"

#include "control/ledger/naming.h"
#include "control/routing/partitions.h"

namespace tallymesh {
namespace {

// A restart must not end the doubt.
constexpr std::string_view kRefusedKey = "aside/refused";

// A free slot matters only as the end of a verdict. Its certificates may be years old, and no evidence has them.
bool would_change_a_verdict(const verdict::Record& record, const verdict::Records& held) {
  if (record.verdict || record.kind == verdict::Record::Kind::kPardon) return true;
  for (auto at = held.lower_bound(record.slot); at != held.end() && at->second.slot == record.slot; ++at) {
    if (at->second.verdict) return true;
  }
  return false;
}

// An old operator.pub refuses certificates too, and then the map ends before the partition does.
size_t largest_partition(const routing::Topology& topology, RouterId self, const MeshSize& size) {
  const std::vector<RouterId> partition = routing::joined_to(topology, self);
  const auto is_known = [&](RouterId router) { return topology.certificate(router) != nullptr; };
  const bool is_all_mapped = std::ranges::all_of(partition, [&](RouterId router) {
    return std::ranges::all_of(topology.node(router).edges, is_known, &routing::Edge::to);
  });
  return is_all_mapped ? partition.size() : std::max(partition.size(), size.routers());
}

// As many as a correct router has seen. The partition has no router whose key is dead.
size_t rotations_seen(const routing::Topology& topology, RouterId self, size_t f) {
  std::vector<size_t> claims;
  for (const RouterId router : routing::joined_to(topology, self)) claims.push_back(topology.node(router).retired_keys);
  std::ranges::sort(claims, std::greater());
  return claims.size() > f ? claims[f] : 0;
}

}  // namespace

void Refusals::load(const std::map<std::string, std::string>& stored) {
  has_note_ = stored.contains(std::string(kRefusedKey));
  is_in_doubt_ = has_note_ && ledger_.has_history();
}

void Refusals::open(RouterId neighbor) {
  if (senders_.erase(neighbor) > 0) advertise();
}

void Refusals::on_refused(RouterId from, const pb::Record& message) {
  const auto record = ledger_.read(message);
  if (!record || !would_change_a_verdict(*record, ledger_.records())) return;
  if (senders_.insert(from).second) {
    convicts_[from].clear();
    advertise();
  }
  if (record->verdict == verdict::Verdict::kConvicted && convicts_[from].size() < limits::kHighestF)
    convicts_[from].emplace(record->parties[0].id, record->parties[0].generation);
}

// More than f include a correct router, which obeys that conviction. If they are all its neighbours, they have all its
// traffic anyway.
std::set<RouterId> Refusals::convicted_elsewhere() const {
  std::set<RouterId> routers;
  std::map<std::pair<RouterId, uint32_t>, size_t> words;
  for (const RouterId sender : senders_) {
    for (const auto& key : convicts_.at(sender)) {
      const size_t enough = std::min(ledger_.f() + 1, links_.count_at_least(link::State::kSyncing));
      if (++words[key] >= enough && !ledger_.excluded().is_dead_key(key.first, key.second)) routers.insert(key.first);
    }
  }
  return routers;
}

void Refusals::advertise() {
  has_said_so_ = may_have_old_key();
  flooding_.set_refused(senders_, has_said_so_);
}

void Refusals::set_key_retired(bool is_retired) {
  if (std::exchange(is_key_retired_, is_retired) != is_retired) surveyed_.reset();
}

void Refusals::overrule() {
  senders_.clear();
  advertise();
  overruled_ = topology_.refused();
  surveyed_.reset();
  blockers_.clear();
  old_blockers_.clear();
  were_old_blockers_.clear();
  hears_too_few_ = is_certain_ = was_certain_ = false;
  set_in_doubt(false);
}

bool Refusals::has_voucher() const {
  return std::ranges::any_of(links_.all(), [&](const auto& link) {
    return link->has_session() && ledger_sync_.standing_of(link->neighbor()) == pb::Control::VOUCHES &&
           !senders_.contains(link->neighbor()) && !ledger_.has_evidence_against(link->neighbor());
  });
}

void Refusals::poll(bool was_absent, bool has_heard_all) {
  if (!is_in_doubt_ && !has_note_ && senders_.empty() && overruled_.empty() && topology_.refused().empty()) return;
  const auto is_gone = [&](RouterId sender) { return !links_.find(sender) || !links_.find(sender)->has_session(); };
  if (std::erase_if(senders_, is_gone) > 0 || may_have_old_key() != has_said_so_) advertise();
  if (surveyed_ != topology_.revision() && surveys_.due(clock_.now())) survey();
  set_in_doubt(weigh(was_absent, has_heard_all));
}

bool Refusals::weigh_old_keys() {
  if (!were_old_blockers_.empty() && has_voucher()) were_old_blockers_.clear();
  were_old_blockers_.insert(old_blockers_.begin(), old_blockers_.end());
  const auto is_convicted = [&](RouterId blocker) { return ledger_.excluded().is_convicted(blocker); };
  return !std::ranges::all_of(were_old_blockers_, is_convicted);
}

bool Refusals::weigh(bool was_absent, bool has_heard_all) {
  was_certain_ = is_certain_ || (was_certain_ && !has_voucher());
  if (weigh_old_keys()) return true;
  if (was_certain_ || senders_.size() > liars() || (hears_too_few_ && !ledger_.has_history())) return true;
  const bool has_witness = std::ranges::any_of(links_.all(), [&](const auto& link) {
    const bool may_know = !hears_too_few_ || ledger_sync_.standing_of(link->neighbor()) != pb::Control::NO_HISTORY;
    return may_know && link->state() >= link::State::kHeld && !senders_.contains(link->neighbor());
  });
  if (hears_too_few_ && !has_witness) return mapped_at_.reset(), true;
  if (senders_.empty()) return is_in_doubt_ && !has_heard_all && (was_absent || !has_witness);
  if (!has_witness) return mapped_at_.reset(), true;
  // A router that is running must lose no epoch to a liar. One that waits anyway first sees where its witness lies.
  if (!is_in_doubt_ && ledger_.has_history()) return false;
  if (!mapped_at_) mapped_at_ = clock_.now() + limits::kDelta * 1s;
  return clock_.now() < *mapped_at_;
}

void Refusals::survey() {
  surveyed_ = topology_.revision();
  proven_rotations_ = rotations_seen(topology_, self_.id(), ledger_.f());
  std::erase_if(overruled_, [&](const auto& link) { return !topology_.refused().contains(link); });
  const auto is_refused = [&](RouterId at, RouterId from) {
    return topology_.refused().contains({at, from}) && !overruled_.contains({at, from});
  };
  const std::vector<RouterId> heard = routing::joined_to(topology_, self_.id(), is_refused);
  std::set<RouterId> blockers;
  verdict::Segments border;
  for (const auto& [at, from] : topology_.refused()) {
    if (!std::ranges::binary_search(heard, at) || std::ranges::binary_search(heard, from)) continue;
    border.push_back({at, from});
    if (at != self_.id()) blockers.insert(at);
  }
  blockers_.assign(blockers.begin(), blockers.end());
  hears_too_few_ = !border.empty() && 2 * heard.size() < largest_partition(topology_, self_.id(), size_);
  const auto may_be_old = [&](RouterId blocker) { return topology_.node(blocker).may_have_old_key; };
  old_blockers_.clear();
  if (hears_too_few_ && !self_.operator_key.retired().empty())
    std::ranges::copy_if(blockers_, std::back_inserter(old_blockers_), may_be_old);
  is_certain_ = verdict::need_more_than(liars(), border);
  if (2 * heard.size() <= size_.routers()) return;
  was_certain_ = false;
  were_old_blockers_.clear();
}

// A store without a history needs no note, as it gains none meanwhile.
void Refusals::set_in_doubt(bool is_in_doubt) {
  is_in_doubt_ = is_in_doubt;
  const bool needs_note = is_in_doubt && ledger_.has_history();
  if (std::exchange(has_note_, needs_note) != needs_note) ledger_.store_aside(kRefusedKey, needs_note ? "1" : "");
}

}  // namespace tallymesh
