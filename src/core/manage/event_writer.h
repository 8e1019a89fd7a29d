// Puts what the router decides into words and names, for its host's log.
#pragma once

#include "control/ledger/ledger.h"
#include "control/routing/topology.h"
#include "router/host.h"

namespace tallymesh {

// All but the event's name.
pb::Event event_about(const verdict::Exclusion& exclusion, const routing::Topology& topology);
// To such an event about blame, its routers whose keys the `pardons` have killed.
void add_pardoned(pb::Event& event, const verdict::ExcludedSet& pardons);

class EventWriter {
 public:
  EventWriter(Host& host, const wire::Self& self, const routing::Topology& topology)
      : host_(host), self_(self), topology_(topology) {}

  void note(std::string_view event, std::string_view detail);
  void stored(const std::string& id);
  void announced(const std::string& id) { record("announced", id); }
  // These two log only what has changed.
  void set_lagging(bool is_lagging);
  void lapses(const verdict::Lapses::Lapsed& before, const verdict::Lapses::Lapsed& now);
  void link(std::string_view event, RouterId neighbor, std::string_view detail);
  void seal(std::string_view name, Epoch epoch, const std::string& digest, const verdict::Sources& deferred);
  void superseded(Epoch first, Epoch last, const std::set<std::string>& ids);
  void moved(const Route& from, const Route& to, std::string_view why, bool is_for_load);
  void traced(const Route& route, std::string_view why, std::optional<Duration> waited);
  void order(const pb::Order& order);
  void exclusion(std::string_view event, const verdict::Exclusion& exclusion, bool is_old = false);
  void readmitted(const verdict::Exclusion& exclusion, const verdict::ExcludedSet& now);

 private:
  void record(std::string_view event, const std::string& id);

  Host& host_;
  const wire::Self& self_;
  const routing::Topology& topology_;
  bool is_lagging_ = false;
};

}  // namespace tallymesh
