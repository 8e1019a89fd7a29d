#include "operator/authority.h"

#include "wire/certificate.h"

namespace tallymesh {
namespace {

void add_link(pb::Certificate& certificate, const CertificateTerms::Link& terms) {
  pb::Certificate::Link& link = *certificate.add_links();
  link.set_neighbor(number(terms.neighbor));
  link.set_name(terms.name);
  link.set_cost(terms.cost);
  link.set_capacity_bps(terms.capacity_bps);
  for (const wire::Circuit& one : terms.circuits) {
    pb::Certificate::Circuit& circuit = *link.add_circuits();
    circuit.set_capacity_bps(one.capacity_bps);
    circuit.set_source_ports(one.source_ports);
  }
}

void set_keys(pb::Certificate& certificate, const crypto::PublicKeys& keys) {
  certificate.set_key(std::string(as_text(keys.signing)));
  certificate.set_exchange_key(std::string(as_text(keys.exchange)));
}

}  // namespace

pb::Certificate certificate_of(const CertificateTerms& terms) {
  pb::Certificate certificate;
  certificate.set_id(number(terms.id));
  certificate.set_name(terms.name);
  set_keys(certificate, terms.keys);
  certificate.set_generation(terms.generation);
  certificate.set_serial(terms.serial);
  certificate.set_max_adjacent(terms.max_adjacent);
  certificate.set_max_compromised(terms.max_compromised);
  for (const auto& link : terms.links) add_link(certificate, link);
  for (const auto& prefix : terms.prefixes) certificate.add_prefixes(prefix);
  certificate.set_site(terms.site);
  if (terms.lat) certificate.set_lat(*terms.lat);
  if (terms.lon) certificate.set_lon(*terms.lon);
  certificate.set_mesh_size(terms.mesh_size);
  certificate.set_next_id(terms.next_id);
  certificate.mutable_withdrawals()->Add(terms.withdrawals.begin(), terms.withdrawals.end());
  certificate.mutable_more_specifics()->Add(terms.more_specifics.begin(), terms.more_specifics.end());
  certificate.mutable_successors()->Add(terms.successors.begin(), terms.successors.end());
  certificate.mutable_source_prefixes()->Add(terms.source_prefixes.begin(), terms.source_prefixes.end());
  if (!terms.prefixes.empty()) certificate.set_source_check(terms.source_check);
  return certificate;
}

pb::Signed issue_certificate(const CertificateTerms& terms, const crypto::SecretKey& operator_key) {
  return wire::certify(certificate_of(terms), operator_key);
}

pb::Signed rekey_certificate(pb::Certificate old, const crypto::PublicKeys& keys,
                             const crypto::SecretKey& operator_key) {
  set_keys(old, keys);
  old.set_generation(old.generation() + 1);
  old.set_serial(old.serial() + 1);
  return wire::certify(old, operator_key);
}

std::string terms_in(pb::Certificate certificate) {
  set_keys(certificate, {});
  certificate.clear_generation();
  certificate.clear_serial();
  certificate.clear_terms_serial();
  certificate.clear_identity();
  certificate.clear_next_id();
  certificate.clear_mesh_size();
  certificate.clear_founded();
  return std::string(as_text(crypto::sha256(as_bytes(certificate.SerializeAsString()))));
}

pb::Signed issue_pardon(const pb::Certificate& current, MeshTime now, const crypto::SecretKey& operator_key,
                        const Generations& upheld, const Generations& lifted, const std::string& revoked_key,
                        const std::string& terms) {
  pb::Pardon pardon;
  for (const auto& [router, generation] : upheld) {
    const bool is_new_key = current.generation() > 0 && router == current.id() && generation >= current.generation();
    if (!is_new_key) (*pardon.mutable_upheld())[router] = generation;
  }
  pardon.mutable_lifted()->insert(lifted.begin(), lifted.end());
  pardon.set_revoked_key(revoked_key);
  pardon.set_terms(terms);
  pardon.set_router(current.id());
  pardon.set_name(current.name());
  pardon.set_generation(current.generation());
  pardon.set_epoch(static_cast<Epoch>((now + kPardonLead).time_since_epoch() / 1s));
  return wire::sign(pardon, operator_key);
}

}  // namespace tallymesh
