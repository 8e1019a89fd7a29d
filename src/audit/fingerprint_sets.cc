#include "audit/fingerprint_sets.h"

#define OPENSSL_SUPPRESS_DEPRECATED  // its successor looks the algorithm up for every packet
#include <openssl/sha.h>

namespace tallymesh::audit {

crypto::Digest FingerprintSets::digest_of(const wire::Packet& packet) {
  crypto::Digest digest;
  SHA256_CTX state;
  SHA256_Init(&state);
  SHA256_Update(&state, packet.bytes.data(), packet.bytes.size());
  SHA256_Final(digest.data(), &state);
  return digest;
}

void FingerprintSets::received(const wire::Packet& packet, size_t position, const crypto::Digest& digest) {
  for (size_t routers = 3; routers <= std::min(longest(), position + 1); ++routers) {
    add(packet, position + 1 - routers, routers, digest);
  }
}

void FingerprintSets::sent(const wire::Packet& packet, size_t position, const crypto::Digest& digest) {
  for (size_t routers = 3; routers <= std::min(longest(), packet.stamp.route.size() - position); ++routers) {
    add(packet, position, routers, digest);
  }
}

void FingerprintSets::add(const wire::Packet& packet, size_t first, size_t routers, const crypto::Digest& digest) {
  const Interval interval =
      wire::nearest(packet.stamp.time, context_.clock.mesh()).time_since_epoch() / context_.interval;
  if (interval < open_) return;
  const wire::RouteView segment(
      packet.stamp.route.bytes().subspan(first * sizeof(RouterId), routers * sizeof(RouterId)));
  Set& set = sets_[interval][absl::string_view(as_text(segment.bytes()).data(), segment.bytes().size())];
  if (!set.key) set.key = key_for(segment[segment[0] == context_.self.id() ? routers - 1 : 0], interval);
  if (set.key) set.fingerprints.push_back((*set.key)(digest));
}

std::optional<crypto::ShortMac> FingerprintSets::key_for(RouterId other_end, Interval interval) {
  const wire::Certificate* certificate = context_.topology.certificate(other_end);
  if (!certificate) return std::nullopt;
  const auto [entry, is_new] = shared_.try_emplace(certificate->key);
  std::optional<crypto::Secret>& shared = entry->second;
  if (is_new) shared = context_.self.key.shared_with(certificate->key);
  if (!shared) return std::nullopt;
  return crypto::ShortMac(crypto::derive(*shared, "fingerprints", as_bytes(std::to_string(interval))));
}

std::map<std::pair<Interval, Route>, Fingerprints> FingerprintSets::close(Interval open) {
  open_ = std::max(open_, open);
  std::map<std::pair<Interval, Route>, Fingerprints> closed;
  for (; !sets_.empty() && sets_.begin()->first < open_; sets_.erase(sets_.begin())) {
    for (auto& [segment, set] : sets_.begin()->second) {
      std::ranges::sort(set.fingerprints);
      closed[{sets_.begin()->first, wire::RouteView(as_bytes(segment)).copy()}] = std::move(set.fingerprints);
    }
  }
  return closed;
}

}  // namespace tallymesh::audit
