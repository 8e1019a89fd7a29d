// The devices that carry links, and no customer's packets, so that the firewall can keep the mesh's packets off them.
//
// They are as configured, or else each neighbour's way. One that has lost its address stays the way, since a wider
// subnet that is left may be the customers'. A gateway there may answer ARP in the neighbour's name, so only a session
// that lasts tells the two apart. Where there is neither a subnet nor ARP to go by, the operator must say. Until
// then, the device by which the link's datagrams leave counts as a wire too, even if that cuts customers off.
//
// A wire that has yet to get its address looks like a neighbour beyond the customers' device. So a device that does not
// hold both ends of a link is taken for its wire only once the link has been up: until then nothing needs the guard.
#pragma once

#include "base/limits.h"
#include "daemon/firewall/uplinks.h"
#include "daemon/kernel/netlink.h"
#include "daemon/kernel/resolutions.h"
#include "operator/daemon_config.h"

namespace tallymesh {

// The address that a link's datagrams leave from now, or else that of `listen`. An address may come late, or be a
// translated one that the host never has.
template <typename Config>
wire::Address source_of_link(const Config& config, const std::string& neighbor) {
  const auto source = config.sources.find(neighbor);
  const bool is_usable = source != config.sources.end() && !is_foreign_address(source->second) &&
                         device_towards(config.neighbors.at(neighbor).address, source->second) != 0;
  return is_usable ? source->second : config.listen.address;
}

// The index of the device by which they leave, or 0.
template <typename Config>
unsigned device_of_link(const Config& config, const std::string& neighbor) {
  return device_towards(config.neighbors.at(neighbor).address, source_of_link(config, neighbor));
}

// Of the circuits that have several source ports, or are probed from many.
std::vector<Endpoint> far_ends_of_bundles(const DaemonConfig& config);

// The part of the configuration from which the wires and the firewall's rules follow.
struct FirewallPolicy {
  explicit FirewallPolicy(const DaemonConfig& config)
      : tun(config.tun),
        listen(config.listen),
        neighbors(config.neighbors),
        sources(config.sources),
        bundles(far_ends_of_bundles(config)),
        certified(certified_prefixes(config)),
        metrics(config.metrics),
        has_management_address(!has_metrics_among_customers(config)),
        underlay_devices(config.underlay_devices),
        ways_file(config.state_dir / "wires"),
        longest_silence(limits::kMostDeadTimes * std::max(config.router.dead_time, limits::kIdleDeadTime)) {}

  std::string tun;
  Endpoint listen;
  std::map<std::string, Endpoint> neighbors;
  std::map<std::string, wire::Address> sources;
  std::vector<Endpoint> bundles;
  std::vector<wire::Prefix> certified;
  std::optional<Endpoint> metrics;
  bool has_management_address;  // for those
  std::optional<std::vector<std::string>> underlay_devices;
  std::filesystem::path ways_file;  // so that a restart while a wire is down does not forget it
  Duration longest_silence;         // that a session outlives
};

class Wires {
 public:
  using Names = std::set<std::string>;
  using Doubts = std::map<std::string, std::string>;  // by neighbour: why its wire must be named, in words
  static constexpr Duration kPause = 1s;              // at least, between two calls of look()

  struct Found {
    Names devices;
    std::set<unsigned> indexes;  // of those that are there, or were renamed
    Doubts doubts;
    Names awaited;  // the neighbours for which more would be guarded, once they have a session
    // These two are not wires, and are left to the caller.
    Uplinks::Found uplinks;
    std::set<unsigned> with_metrics_address;
  };

  // `in_session` are the neighbours that had a session after the last call. Throws std::system_error.
  Found look(const FirewallPolicy& policy, const std::vector<Interface>& interfaces, const Names& in_session = {});
  // For the next run.
  void save(const FirewallPolicy& policy);

 private:
  // The devices with the narrowest subnet that holds a neighbour.
  struct Way {
    uint8_t length = 0;
    std::map<std::string, bool> devices;  // and whether the neighbour has ever answered there
    bool operator==(const Way&) const = default;
  };
  using Ways = std::map<wire::Address, Way>;

  static Way way_to(const wire::Address& neighbor, const Way& known, const std::vector<Interface>& interfaces,
                    const Resolutions& resolutions);
  static std::string doubt_about(const wire::Address& neighbor, const Way& way, const std::string& routed_by,
                                 const std::vector<Interface>& interfaces);
  static bool holds_both_ends(const Way& way, const wire::Address& own, const std::vector<Interface>& interfaces);
  void guard_route_to(const std::string& neighbor, const FirewallPolicy& policy, bool has_session, Found& found) const;
  void find_indexes(Found& found);
  static Ways read_ways(const std::filesystem::path& file);

  Ways ways_;
  Names met_;                                // the neighbours that have had a session
  std::map<std::string, unsigned> indexes_;  // of the device that last had each wire's name
  std::optional<Ways> saved_;
  std::map<std::string, Duration> moved_for_;  // by neighbour: how long it has had a session on a wider subnet
};

}  // namespace tallymesh
