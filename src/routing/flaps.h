// Links that keep going down. A failed link needs no excuse for what it lost, so an attacker that fails its link after
// each strike would never be asked a question. It earns no verdict, as a crash must not, but routes stop trusting it.
#pragma once

#include <map>

#include "base/pacing.h"

namespace tallymesh::routing {

class Flaps {
 public:
  void on_failure(Instant now, LinkId link) {
    Failures& failures = failures_[link];
    const bool in_quick_succession = failures.quick.add(now) >= limits::kOccasionsToAct;
    // A bad minute at its two ends can fail a sound link three times, and the detour may have no room.
    if (failures.all.add(now) > limits::kOccasionsToAct || in_quick_succession || until_.contains(link)) {
      until_[link] = now + limits::kDetourTime;
    }
  }

  bool contains(LinkId link) const { return until_.contains(link); }

  // Even once, for as long as a detour lasts.
  std::vector<LinkId> failed_lately() const {
    std::vector<LinkId> links;
    links.reserve(failures_.size());
    for (const auto& [link, failures] : failures_) links.push_back(link);
    return links;
  }

  // True if a link was forgiven.
  bool poll(Instant now) {
    if (!sweeps_.due(now)) return false;
    std::erase_if(failures_, [&](const auto& link) { return !link.second.all.any_since(now - limits::kDetourTime); });
    return std::erase_if(until_, [&](const auto& link) { return link.second <= now; }) > 0;
  }

  // The flapping links; and, as a link to itself, each router with more than `f` of them, which its neighbours alone
  // cannot have brought about.
  std::vector<LinkId> to_avoid(size_t f) const {
    std::vector<LinkId> links;
    std::map<RouterId, size_t> counts;
    for (const auto& [link, until] : until_) {
      links.push_back(link);
      for (const RouterId end : {link.first, link.second}) {
        if (counts[end]++ == f) links.emplace_back(end, end);
      }
    }
    return links;
  }

 private:
  struct Failures {
    Occasions all;
    Occasions quick{limits::kOccasionSpacing, 15s};
  };

  std::map<LinkId, Failures> failures_;
  std::map<LinkId, Instant> until_;
  Ticker sweeps_{1s};
};

}  // namespace tallymesh::routing
