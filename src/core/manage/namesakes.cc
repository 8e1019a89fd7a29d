#include "manage/namesakes.h"

namespace tallymesh {

const wire::Certificate* namesake_of(RouterId router, const std::string& name, const routing::Topology& topology) {
  for (const routing::Names::Entry& one : topology.perhaps_named(name)) {
    const wire::Certificate* later = one.router > router ? topology.certificate(one.router) : nullptr;
    if (later && later->name == name) return later;
  }
  return nullptr;
}

const wire::Certificate* proof_of_namesake(const verdict::Exclusion& exclusion, const verdict::Record::Party& router,
                                           const routing::Topology& topology) {
  const wire::Certificate* own = namesake_of(router.id, router.name, topology);
  if (own || !is_blame(exclusion.verdict)) return own;
  const auto shows_namesake = [&](const wire::Certificate& other) {
    const auto leads_to_namesake = [&](const wire::Certificate::Link& link) {
      return link.neighbor > router.id && !topology.certificate(link.neighbor) &&
             other.name_of(link.neighbor) == router.name;
    };
    return (other.id > router.id && other.name == router.name) || std::ranges::any_of(other.links, leads_to_namesake);
  };
  if (const auto kept = std::ranges::find_if(topology.kept(), shows_namesake); kept != topology.kept().end())
    return &*kept;
  for (const routing::Names::Entry& one : topology.perhaps_named(router.name)) {
    const wire::Certificate* witness = topology.certificate(one.witness);
    if (one.router > router.id && shows_namesake(*witness)) return witness;
  }
  return nullptr;
}

std::string name_with_id(const verdict::Record::Party& router) {
  return router.name + "#" + std::to_string(number(router.id));
}

std::pair<std::string, verdict::Exclusion> as_shown(verdict::Exclusion exclusion, const routing::Topology& topology) {
  for (verdict::Record::Party& router : exclusion.routers) {
    if (proof_of_namesake(exclusion, router, topology)) router.name = name_with_id(router);
  }
  std::string id = verdict::exclusion_id(name_of(exclusion.verdict), exclusion.routers);
  return {std::move(id), std::move(exclusion)};
}

// The entry has the form of an accusation, as that is a list of certificates.
void NamesakeStore::load(const std::map<std::string, std::string>& stored, const wire::OperatorKey& operator_key) {
  const auto entry = stored.find(std::string(verdict::Ledger::kNamesakesKey));
  pb::Accusation list;
  if (entry == stored.end() || !wire::parse(list, as_bytes(entry_ = entry->second))) return;
  std::vector<wire::Certificate> kept;
  for (const pb::Signed& envelope : list.certificates()) {
    const auto certificate = wire::Certificate::read(envelope);
    if (certificate && certificate->is_signed_by(operator_key)) kept.push_back(*certificate);
  }
  topology_.keep(std::move(kept));
}

void NamesakeStore::poll(Instant now) {
  if (certificates_seen_ == topology_.certificates_seen() || !searches_.due(now)) return;
  certificates_seen_ = topology_.certificates_seen();
  std::vector<wire::Certificate> kept;
  pb::Accusation list;
  for (const auto& [id, exclusion] : ledger_.excluded().all()) {
    if (!is_blame(exclusion.verdict)) continue;
    for (const verdict::Record::Party& router : exclusion.routers) {
      const wire::Certificate* proof = proof_of_namesake(exclusion, router, topology_);
      if (!proof || std::ranges::count(kept, proof->id, &wire::Certificate::id) > 0) continue;
      *list.add_certificates() = kept.emplace_back(*proof).envelope;
    }
  }
  topology_.keep(std::move(kept));
  std::string entry = list.SerializeAsString();
  if (entry != entry_) ledger_.store_aside(verdict::Ledger::kNamesakesKey, entry_ = std::move(entry));
}

}  // namespace tallymesh
