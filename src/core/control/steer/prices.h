// What it costs to send more over each link, as far as this ingress has heard: from the load notes on its own reports,
// and from its own losses. Nothing is flooded, so ingresses do not all act on the same old news.
//
// A router can lie about its own links only. If it overstates, it loses traffic. If it understates and drops, our
// losses set the price.
#pragma once

#include "base/clock.h"
#include "base/limits.h"
#include "base/prefetch.h"
#include "boundary/outcomes.h"
#include "control/routing/topology.h"

namespace tallymesh::steer {

// The share of packets that were lost, over the last second or two and over a longer time. With no news both fade.
class LossRate {
 public:
  void add(Instant now, double sent, double lost);
  double recent(Instant now) const { return recent_.rate(now - added_, limits::kRecentTime); }
  // What is more than a burst, and not yet over.
  double lasting(Instant now) const { return std::min(recent(now), usual_.rate(now - added_, limits::kLastingTime)); }
  // The same without the first two losses, which in thin traffic look like a great share.
  double proven(Instant now) const { return std::min(recent(now), usual_.rate(now - added_, limits::kLastingTime, 2)); }
  double sent(Instant now) const;

 private:
  struct Sums {
    float sent = 0;
    float lost = 0;

    void add(Duration age, Duration half_life, double more_sent, double more_lost);
    double rate(Duration age, Duration half_life, float ignored = 0) const;
  };
  Sums recent_;
  Sums usual_;
  Instant added_{};
};

inline bool crosses(const Route& route, RouterId from, RouterId to) {
  return any_hop(route, [&](RouterId a, RouterId b) { return a == from && b == to; });
}

class Prices {
 public:
  Prices(const Clock& clock, const routing::Topology& topology) : clock_(clock), topology_(topology) {}

  void on_report(const Route& route, std::span<const wire::Note> notes);
  void on_outcomes(const Route& route, std::span<const count::Outcome> outcomes);
  // Fetches ahead for both.
  void prefetch(const Route& route) const {
    for (const RouterId router : route) {
      if (number(router) < links_.size()) prefetch_memory(links_[number(router)].data(), 2 * sizeof(Link));
    }
  }
  // Both hold until the next reports, so that our next probes and moves do not count on the same room.
  void on_probe(const Route& from, const Route& to, double bps);
  void on_move(const Route& from, const Route& to, double bps);
  // A probe has had no answer. Its links that `current` does not share then have no room, for as long as a note lasts.
  void on_silence(const Route& probed, const Route& current);
  // A link notes only what has passed the links before it. So the parts of a split flow would find their shared links
  // one at a time, and a long way would take many seconds. These say what they would offer each, until forgotten.
  struct Part {
    const Route* route;
    double bps;
  };
  void on_parts(std::span<const Part> parts);
  void forget_parts();
  void forget_stale();

  // `shortfall` is the share of our packets that a link drops of those that, by its load, it should deliver.
  double price_of(double load, double shortfall) const;
  // For traffic of `bps` that now takes `current`, and so is already part of the load there. Bursts must
  // move nothing: so a link that it is on counts with the lower of its two averages, and any other with the higher.
  double of(RouterId from, const routing::Edge& edge, double bps, const Route& current) const;
  double of(const Route& route, double bps, const Route& current) const;
  // The share of it that would not fit the route's links.
  double overflow(const Route& route, double bps, const Route& current) const;
  // The same for what its links carry now, by the higher of their two averages.
  double latest_overflow(const Route& route) const { return overflow(route, 0, {}); }
  // Whether it notes no load, drops none of our packets, and can carry `bps` more even if it is just too quiet for a
  // note. Or the traffic is on it already.
  bool has_room(RouterId from, const routing::Edge& edge, double bps, const Route& current) const;
  bool has_room(const Route& route, double bps, const Route& current) const;

  // Whether a report has lately come back over it. Its routers then hold our segments already.
  bool is_in_use(RouterId from, RouterId to) const;
  // Whether it has lately dropped our packets, or said that it is overloaded, in either direction.
  bool is_congested(LinkId link) const;

 private:
  using Hop = std::pair<RouterId, RouterId>;  // from, to
  struct Link {
    RouterId to;
    float parts_load = 0;
    Instant used_until{};
    Instant known_until{};  // the rest, which is kept only for links that are busy, or that we have just moved to
    wire::OfferedLoad load;
    LossRate shortfall;
    Instant silent_until{};
  };

  const Link* find(Hop hop) const;
  const Link* find_known(Hop hop) const;
  Link& entry(Hop hop);
  Link& learn(Hop hop);
  static double load_with(const Link* link, const routing::Edge& edge, double bps, bool is_on_it);
  void add_load(const Route& route, const Route& except, double bps);

  const Clock& clock_;
  const routing::Topology& topology_;
  std::vector<std::vector<Link>> links_;  // by the router that they leave. A search asks for all, and few are here
  std::vector<Hop> overfilled_by_parts_;
};

}  // namespace tallymesh::steer
