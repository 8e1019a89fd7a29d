// What the parts of the audit share: who we are, the time, and the keys that we hold with other routers.
#pragma once

#include "base/clock.h"
#include "link/links.h"
#include "routing/topology.h"
#include "verdict/ledger.h"
#include "wire/pair_key.h"

namespace tallymesh::audit {

class Keyring {
 public:
  Keyring(const wire::Self& self, const routing::Topology& topology) : self_(self), topology_(topology) {}

  // Null if the router's certificate has not come yet.
  const wire::PairKey* key_for(RouterId router) {
    if (number(router) >= topology_.size()) return nullptr;
    entries_.resize(topology_.size());
    Entry& entry = entries_[number(router)];
    if (std::exchange(entry.revision, topology_.revision()) != topology_.revision()) renew(entry, router);
    return entry.key.get();
  }

  // Agrees on a few keys ahead of their first packet. Left to the packets, a large mesh's key exchanges all fall into
  // one turn, which is then long enough to look like a failure.
  void prepare() {
    if (!self_.certificate.has_prefixes) return;
    const uint64_t enough = crypto::work().key_exchanges + kPreparedAtOnce;
    for (size_t looked = 0; looked < kLookedAtOnce && crypto::work().key_exchanges < enough; ++looked) {
      next_ = next_ + 1 < topology_.size() ? next_ + 1 : 0;
      const wire::Certificate* certificate = topology_.certificate(wire::router_id(next_));
      if (certificate && certificate->has_prefixes) key_for(certificate->id);
    }
  }

 private:
  static constexpr uint64_t kPreparedAtOnce = 4;
  static constexpr size_t kLookedAtOnce = 32;

  struct Entry {
    std::shared_ptr<const wire::Certificate> certificate;
    std::unique_ptr<wire::PairKey> key;
    uint64_t revision = 0;  // of the topology, when the certificate was last compared
  };

  void renew(Entry& entry, RouterId router) const {
    const auto& certificate = topology_.node(router).certificate;
    if (entry.certificate == certificate) return;
    const auto shared = self_.key.shared_with(certificate->key);
    entry.certificate = certificate;
    entry.key = shared ? std::make_unique<wire::PairKey>(*shared) : nullptr;
  }
  const wire::Self& self_;
  const routing::Topology& topology_;
  std::vector<Entry> entries_;
  size_t next_ = 0;
};

struct Context {
  const wire::Self& self;
  const Clock& clock;
  crypto::Random& random;
  Counters& counters;
  link::Links& links;
  const routing::Topology& topology;
  verdict::Ledger& ledger;
  Duration interval;
  Keyring keys{self, topology};

  // For how long a stamp is worth asking about.
  Duration trace_age() const { return interval + limits::kTraceAge; }

  // Routers behind us expect us to act on our next link, so its far end cannot talk us out of what we see ourselves.
  bool is_steady_since(RouterId a, RouterId b, Instant since) const {
    const link::Link* own = a == self.id() ? links.find(b) : nullptr;
    return (own && own->was_up_since(since)) || topology.is_steady_since(a, b, since);
  }

  // Whether anything is held against a link or a router of the route, so that its losses are no news.
  bool is_excluded(std::span<const RouterId> route) const {
    return any_hop(route, [&](RouterId a, RouterId b) { return ledger.excluded().touches(a, b); });
  }
};

}  // namespace tallymesh::audit
