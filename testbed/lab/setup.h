// What a lab is before it runs: the plan, which host runs which router, and at which addresses.
// A lab on one machine is simply a lab with one host.
#pragma once

#include "lab/folders.h"
#include "lab/lab.pb.h"
#include "lab/placement.h"
#include "operator/endpoint.h"
#include "scenario/plan.h"

namespace tallymesh::lab {

inline constexpr uint16_t kFirstPort = 7000;

struct SetupOptions {
  // Each host's address and first port. None means this machine alone, at a random loopback address of its own, so
  // that labs never compete for ports, not even while a router is dead.
  std::vector<Endpoint> hosts;
  std::map<std::string, HostIndex> placed;  // by name; the others are shared out in the topology's order
  // Or by place_by_load. On Harrowgate the busiest of 16 hosts then sent 165 MB/s in place of 530. Off, because it
  // takes a search, and hosts are no longer runs of the topology's order. Turn it on when the network between the hosts
  // is the limit. See journal/replaced/growth.md.
  bool by_load = false;
  std::optional<double> batch_ms;
  size_t threads = 1;         // see DaemonConfig::min_threads
  bool metrics = false;       // for a drill with Prometheus; gain, reason and journal as at DaemonConfig::metrics
  bool observe_only = false;  // see RouterConfig::observe_only
};

class Setup {
 public:
  // Throws BadInput.
  Setup(scenario::Scenario scenario, const SetupOptions& options);

  void save(const std::filesystem::path& file) const;
  static Setup load(const std::filesystem::path& file);

  const scenario::Plan& plan() const { return plan_; }
  const scenario::Scenario& scenario() const { return plan_.scenario(); }
  const scenario::Topology& topology() const { return plan_.topology(); }
  const std::string& name_of(RouterId router) const { return topology()[router].name; }
  const std::string& secret() const { return saved_.secret(); }
  std::optional<Duration> batch() const;
  size_t threads() const { return std::max<size_t>(saved_.threads(), 1); }
  bool observe_only() const { return saved_.observe_only(); }

  HostIndex hosts() const { return saved_.hosts_size(); }
  HostIndex host_of(RouterId router) const { return saved_.placement(number(router)); }
  std::vector<RouterId> routers_of(HostIndex host) const;
  std::vector<HostLoad> loads() const {
    return host_loads(plan_, {saved_.placement().data(), topology().size()}, hosts());
  }

  // A host takes two UDP ports, and two more for each of its routers.
  Endpoint beacon_port(HostIndex host) const { return port(host, 0); }
  Endpoint stream_port(HostIndex host) const { return port(host, 1); }
  Endpoint link_port(RouterId router) const { return port(host_of(router), 2 + 2 * rank_[number(router)]); }
  Endpoint customer_port(RouterId router) const { return port(host_of(router), 3 + 2 * rank_[number(router)]); }
  // TCP.
  std::optional<Endpoint> metrics_port(RouterId router) const;

 private:
  explicit Setup(pb::Setup saved);
  void place(const SetupOptions& options);
  void rank_routers();
  Endpoint port(HostIndex host, size_t offset) const;

  scenario::Plan plan_;
  pb::Setup saved_;  // without its plan
  std::vector<Endpoint> first_ports_;
  std::vector<size_t> rank_;  // of each router among those of its host
};

}  // namespace tallymesh::lab
