// The key that this router shares with each other one, for seals, reports and notes. An exchange is costly, so it is
// made once for each certificate.
#pragma once

#include "base/clock.h"
#include "boundary/map.h"
#include "boundary/questions.h"
#include "wire/pair_key.h"

namespace tallymesh::count {

class Keyring {
 public:
  Keyring(const wire::Self& self, const Clock& clock, const routing::Map& topology,
          boundary::SharedSecret shared_secret)
      : self_(self), clock_(clock), topology_(topology), shared_secret_(std::move(shared_secret)) {}

  // Null if the router's certificate has not come yet.
  const wire::PairKey* key_for(RouterId router) {
    wire::PairKey* key = agreed_with(router);
    if (key) key->set_time(clock_.packet_time());
    return key;
  }

  // Three steps that fetch ahead what it takes to seal or open a packet: see base/prefetch.h.
  void prefetch_entry(RouterId other) const {
    if (number(other) < entries_.size()) prefetch_memory(entries_[number(other)]);
  }
  void prefetch_key(RouterId other) const {
    if (number(other) < entries_.size() && entries_[number(other)].key) prefetch_memory(*entries_[number(other)].key);
  }
  // This router is one of the two.
  void prefetch_cipher(RouterId ingress, RouterId egress, size_t payload) const {
    const size_t other = number(ingress == self_.id() ? egress : ingress);
    if (other < entries_.size() && entries_[other].key) entries_[other].key->prefetch(ingress, egress, payload);
  }

  // Agrees on a few keys ahead of their first packet. Left to the packets, a large mesh's key exchanges all fall into
  // one turn, which is then long enough to look like a failure.
  void prepare() {
    if (!self_.certificate.has_prefixes) return;
    const uint64_t seen = topology_.certificates_seen();
    if (std::exchange(certificates_seen_, seen) != seen) unprepared_ = topology_.size();
    if (unprepared_ == 0) return rest_idle_keys();
    const uint64_t enough = crypto::work().key_exchanges + kPreparedAtOnce;
    for (size_t looked = 0; looked < kLookedAtOnce && crypto::work().key_exchanges < enough; ++looked) {
      unprepared_ -= unprepared_ > 0;
      next_ = next_ + 1 < topology_.size() ? next_ + 1 : 0;
      const wire::Certificate* certificate = topology_.certificate(wire::router_id(next_));
      wire::PairKey* key = certificate && certificate->has_prefixes ? agreed_with(certificate->id) : nullptr;
      if (key) key->rest_if_idle_since(clock_.packet_time() - kIdle);
    }
  }

 private:
  static constexpr uint64_t kPreparedAtOnce = 4;
  static constexpr size_t kLookedAtOnce = 32;
  static constexpr Duration kIdle = 2s;

  struct Entry {
    std::unique_ptr<wire::PairKey> key;
    uint32_t next_serial = 0;        // after that of the certificate which the key is for
    uint32_t certificates_seen = 0;  // when that was last compared
  };

  void rest_idle_keys() {
    for (size_t looked = 0; looked < kLookedAtOnce; ++looked) {
      next_ = next_ + 1 < topology_.size() ? next_ + 1 : 0;
      if (next_ < entries_.size() && entries_[next_].key)
        entries_[next_].key->rest_if_idle_since(clock_.packet_time() - kIdle);
    }
  }
  wire::PairKey* agreed_with(RouterId router) {
    if (number(router) >= topology_.size()) return nullptr;
    entries_.resize(topology_.size());
    Entry& entry = entries_[number(router)];
    const auto seen = static_cast<uint32_t>(topology_.certificates_seen());
    if (std::exchange(entry.certificates_seen, seen) != seen) renew(entry, router);
    return entry.key.get();
  }
  void renew(Entry& entry, RouterId router) const {
    const auto& certificate = topology_.node(router).certificate;
    if (!certificate || std::exchange(entry.next_serial, certificate->serial + 1) == certificate->serial + 1) return;
    const auto shared = shared_secret_(*certificate);
    entry.key = shared ? std::make_unique<wire::PairKey>(*shared) : nullptr;
  }
  const wire::Self& self_;
  const Clock& clock_;
  const routing::Map& topology_;
  std::vector<Entry> entries_;
  boundary::SharedSecret shared_secret_;
  size_t next_ = 0;
  size_t unprepared_ = 0;  // routers still to be looked at, since a certificate last came
  uint64_t certificates_seen_ = 0;
};

}  // namespace tallymesh::count
