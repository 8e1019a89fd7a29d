#include "control/routing/prefix_owners.h"

namespace tallymesh::forward {
namespace {

void set_prefixes(std::map<RouterId, wire::PrefixTable<bool>>& sets, RouterId router, const auto& texts) {
  sets.erase(router);
  for (const wire::Prefix& prefix : wire::parse_prefixes(texts)) sets[router].insert(prefix, true);
}

}  // namespace

void PrefixOwners::follow(const routing::Topology& topology, size_t most) {
  entered_.resize(topology.size());
  if (std::exchange(certificates_seen_, topology.certificates_seen()) != topology.certificates_seen())
    unchecked_ = entered_.size();
  for (; most > 0 && unchecked_ > 0; --most, --unchecked_) {
    last_ = (last_ + 1) % entered_.size();
    const RouterId router = wire::router_id(last_);
    if (const auto& served = topology.node(router).certificate; entered_[last_] != served) enter(router, served);
  }
  if (unchecked_ == 0) complete_for_ = certificates_seen_;
}

void PrefixOwners::enter(RouterId router, std::shared_ptr<const wire::Certificate> certificate) {
  const pb::Certificate old = entered(router);
  entered_[number(router)] = std::move(certificate);
  const pb::Certificate says = entered(router);
  std::map<RouterId, uint32_t> concerned;
  const auto raise = [](uint32_t& serial, uint32_t to) { serial = std::max(serial, to); };
  for (const auto& one : old.withdrawals()) {
    withdrawals_[wire::router_id(one.router())].erase(router);
    raise(concerned[wire::router_id(one.router())], one.serial());
  }
  for (const auto& one : says.withdrawals()) {
    raise(withdrawals_[wire::router_id(one.router())][router], one.serial());
    raise(concerned[wire::router_id(one.router())], one.serial());
  }
  remove_claims(router, old);
  add_claims(router, says);
  for (const auto& [former_owner, serial] : concerned) review_claims(former_owner, serial);
  set_prefixes(more_specifics_, router, says.more_specifics());
  set_prefixes(source_prefixes_, router, says.source_prefixes());
}

void PrefixOwners::remove_claims(RouterId router, const pb::Certificate& says) {
  for (const wire::Prefix& prefix : wire::parse_prefixes(says.prefixes())) {
    Owners& owners = table_[prefix];
    owners.erase(std::remove(owners.begin(), owners.end(), router), owners.end());
    if (owners.empty()) table_.erase(prefix);
  }
}

void PrefixOwners::add_claims(RouterId router, const pb::Certificate& says) {
  const auto withdrawn = withdrawn_from(router, wire::serial_of_terms(says));
  for (const wire::Prefix& prefix : wire::parse_prefixes(says.prefixes())) {
    if (!withdrawn.contains(prefix)) table_[prefix].push_back(router);
  }
}

HashMap<wire::Prefix, bool> PrefixOwners::withdrawn_from(RouterId router, uint32_t serial) const {
  HashMap<wire::Prefix, bool> withdrawn;
  const auto found = withdrawals_.find(router);
  if (found == withdrawals_.end()) return withdrawn;
  for (const auto& [bearer, latest] : found->second) {
    if (latest <= serial) continue;
    const pb::Certificate later = entered(bearer);
    for (const auto& one : later.withdrawals()) {
      if (one.router() != number(router) || one.serial() <= serial) continue;
      for (const wire::Prefix& prefix : wire::parse_prefixes(one.prefixes())) withdrawn[prefix] = true;
    }
  }
  return withdrawn;
}

void PrefixOwners::review_claims(RouterId router, uint32_t withdrawn_at) {
  const pb::Certificate says = entered(router);
  if (wire::serial_of_terms(says) >= withdrawn_at) return;
  remove_claims(router, says);
  add_claims(router, says);
}

pb::Certificate PrefixOwners::entered(RouterId router) const {
  const bool is_known = number(router) < entered_.size() && entered_[number(router)];
  return is_known ? entered_[number(router)]->message() : pb::Certificate();
}

}  // namespace tallymesh::forward
