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
    const wire::Certificate* certificate = topology_.certificate(router);
    if (!certificate) return nullptr;
    entries_.resize(topology_.size());
    Entry& entry = entries_[number(router)];
    if (entry.certificate.get() != certificate) {
      const auto shared = self_.key.shared_with(certificate->key);
      entry = {topology_.node(router).certificate, shared ? std::make_unique<wire::PairKey>(*shared) : nullptr};
    }
    return entry.key.get();
  }

 private:
  struct Entry {
    std::shared_ptr<const wire::Certificate> certificate;
    std::unique_ptr<wire::PairKey> key;
  };
  const wire::Self& self_;
  const routing::Topology& topology_;
  std::vector<Entry> entries_;
};

struct Context {
  const wire::Self& self;
  BootId boot;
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

  // Whether anything is held against a link or a transit router of the route, so that its losses are no news.
  bool is_excluded(std::span<const RouterId> route) const {
    const auto touches = [&](RouterId a, RouterId b) { return ledger.excluded().touches(a, b); };
    return std::ranges::adjacent_find(route, touches) != route.end();
  }
};

}  // namespace tallymesh::audit
