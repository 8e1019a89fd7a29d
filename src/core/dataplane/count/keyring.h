// The key that this router shares with each other one, for seals, reports and notes. The control plane agrees on them:
// see boundary/keys.h.
#pragma once

#include "base/clock.h"
#include "boundary/keys.h"
#include "boundary/map.h"
#include "wire/pair_key.h"

namespace tallymesh::count {

class Keyring {
 public:
  Keyring(const wire::Self& self, const Clock& clock, const routing::Map& topology)
      : self_(self), clock_(clock), topology_(topology) {}

  // Before any key is asked for.
  void tell(boundary::KeyEvents& events) { events_ = &events; }
  void execute(const boundary::SetKey& command) {
    const size_t other = number(command.certificate.id);
    entries_.resize(std::max({entries_.size(), topology_.size(), other + 1}));
    entries_[other].key = command.shared ? std::make_unique<wire::PairKey>(*command.shared) : nullptr;
    entries_[other].next_serial = command.certificate.serial + 1;
  }

  // Null if the router's certificate has not come yet, or its key.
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

  // Lets a few idle keys rest.
  void poll() {
    for (size_t looked = 0; looked < std::min(kLookedAtOnce, entries_.size()); ++looked) {
      next_ = next_ + 1 < entries_.size() ? next_ + 1 : 0;
      if (entries_[next_].key) entries_[next_].key->rest_if_idle_since(clock_.packet_time() - kIdle);
    }
  }

 private:
  static constexpr size_t kLookedAtOnce = 32;
  static constexpr Duration kIdle = 2s;

  struct Entry {
    std::unique_ptr<wire::PairKey> key;
    uint32_t next_serial = 0;        // after that of the certificate which the key is for
    uint32_t certificates_seen = 0;  // when that was last compared
  };

  wire::PairKey* agreed_with(RouterId router) {
    if (number(router) >= topology_.size()) return nullptr;
    if (entries_.size() < topology_.size()) entries_.resize(topology_.size());
    const auto seen = static_cast<uint32_t>(topology_.certificates_seen());
    if (std::exchange(entries_[number(router)].certificates_seen, seen) != seen) ask_for(router);
    return entries_[number(router)].key.get();
  }
  void ask_for(RouterId router) {
    const wire::Certificate* certificate = topology_.certificate(router);
    if (!certificate || certificate->serial < entries_[number(router)].next_serial) return;
    entries_[number(router)].next_serial = certificate->serial + 1;
    events_->on(boundary::KeyMissing{*certificate});
  }

  const wire::Self& self_;
  const Clock& clock_;
  const routing::Map& topology_;
  boundary::KeyEvents* events_ = nullptr;
  std::vector<Entry> entries_;
  size_t next_ = 0;
};

}  // namespace tallymesh::count
