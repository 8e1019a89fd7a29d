// Puts what the router decides into words and names, for its host's log.
#pragma once

#include "router/host.h"
#include "routing/topology.h"
#include "verdict/excluded_set.h"

namespace tallymesh {

class Journal {
 public:
  Journal(Host& host, const wire::Self& self, const routing::Topology& topology)
      : host_(host), self_(self), topology_(topology) {}

  void note(std::string_view event, std::string_view detail);
  void record(std::string_view event, const std::string& id);
  void link(std::string_view event, RouterId neighbor, std::string_view detail);
  void epoch(Epoch epoch, const std::string& digest, std::string_view detail);
  void superseded(Epoch first, Epoch last, const std::set<std::string>& ids);
  void moved(const Route& from, const Route& to, std::string_view why, bool is_for_load);
  void traced(const Route& route, std::string_view why, std::optional<Duration> waited);
  void order(const pb::Order& order);
  void exclusion(std::string_view event, const verdict::Exclusion& exclusion, bool is_old = false);

 private:
  Host& host_;
  const wire::Self& self_;
  const routing::Topology& topology_;
};

}  // namespace tallymesh
