// What the parts of either plane share: who we are, the time and the table. A worker that runs apart has its own.
#pragma once

#include "base/clock.h"
#include "base/counters.h"
#include "base/limits.h"
#include "boundary/certified_links.h"
#include "boundary/table.h"

namespace tallymesh::boundary {

struct Context {
  const wire::Self& self;
  const Clock& clock;
  crypto::Random& random;
  Counters& counters;
  Table table;
  Duration interval;  // these three as in RouterConfig
  Duration dead_time;
  bool summaries_only = false;
  mutable count::CertifiedLinks certified{table.map};

  // For how long a route header is worth asking about.
  Duration trace_age() const { return interval + limits::kTraceAge; }

  // How many times longer than by default a failure may stay unnoticed, if the others' dead time is set as ours is.
  int patience() const {
    return static_cast<int>(std::chrono::ceil<std::chrono::seconds>(limits::kMostDeadTimes * dead_time) / 1s);
  }

  // The far end of our own link cannot talk us out of what we see ourselves.
  bool is_steady_by(const auto& links, RouterId a, RouterId b, Instant since) const {
    const auto* own = a == self.id() ? links.find(b) : nullptr;
    return (own && own->was_up_since(since)) || table.map.is_steady_since(a, b, since);
  }

  // Why no correct router forwards on this route, if none does. It follows from signed records alone, so routers differ
  // only while one of those is on its way. A link that was taken out after `since` still counts.
  std::optional<Drop> refusal_of(const Route& route, Instant since = Instant::max()) const {
    const auto is_bad = [&](RouterId a, RouterId b) {
      if (std::ranges::count(route, a) > 1) return true;
      return !certified.has(a, b) &&
             !(table.map.was_certified_since(a, b, since) && table.map.was_certified_since(b, a, since));
    };
    if (any_hop(route, is_bad)) return Drop::kBadRoute;
    return table.verdicts.bars(route) ? std::optional(Drop::kBarred) : std::nullopt;
  }

  // A certificate that came before this has reached every router.
  Instant known_to_all() const { return clock.now() - limits::kDelta * 1s; }

  // Packets outrun the certificate that adds a link, so a router further on may still be refusing this route. Only the
  // operator can add one, so that bounds the credit.
  bool is_newly_certified(const Route& route) const {
    const Instant since = known_to_all();
    return table.map.has_any_new_certificate(since) &&
           any_hop(route, [&](RouterId a, RouterId b) { return table.map.is_new_link(a, b, since); });
  }
};

}  // namespace tallymesh::boundary
