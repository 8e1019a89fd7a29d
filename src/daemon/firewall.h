// Any router may be an ingress to any egress, so what comes out of the TUN device is a stranger's. Only the kernel
// knows where it would send a packet next, so these nftables rules do the refusing.
#pragma once

#include "base/limits.h"
#include "daemon/nftables.h"
#include "daemon/resolutions.h"
#include "operator/daemon_config.h"

namespace tallymesh {

// One address of one of the host's devices.
struct Interface {
  std::string device;
  wire::Address address{};
  wire::Prefix subnet;  // or the far end, on a point-to-point device
  bool is_loopback = false;

  bool adjoins(const wire::Address& other) const { return wire::Prefix::covering(other, subnet.length) == subnet; }
};

// May wait for a lock that a routing daemon holds.
std::vector<Interface> read_interfaces();

// The part of the configuration from which the rules follow.
struct FirewallPolicy {
  explicit FirewallPolicy(const DaemonConfig& config)
      : tun(config.tun),
        listen(config.listen),
        neighbors(config.neighbors),
        underlay_devices(config.underlay_devices),
        ways_file(config.state_dir / "wires"),
        longest_silence(limits::kMostDeadTimes * std::max(config.router.dead_time, limits::kIdleDeadTime)) {}

  std::string tun;
  Endpoint listen;
  std::map<std::string, Endpoint> neighbors;
  std::optional<std::vector<std::string>> underlay_devices;
  std::filesystem::path ways_file;  // so that a restart while a wire is down does not forget it
  Duration longest_silence;         // that a session outlives
};

// The table belongs to this object: no other program can change or flush it, and it goes when the process does.
class Firewall {
 public:
  using Names = std::set<std::string>;
  static constexpr Duration kPause = 1s;  // at least, between two calls of install()

  // A trial only asks the kernel whether it would take the rules.
  explicit Firewall(bool is_trial = false) : nftables_(is_trial), is_trial_(is_trial) {}

  // Throws if the kernel refuses, and then the old rules stay. Needs CAP_NET_ADMIN. `in_session` are the neighbours
  // that had a session after the last call.
  void install(const FirewallPolicy& policy, const std::vector<Interface>& interfaces, const Names& in_session = {});

 private:
  // The devices with the narrowest subnet that holds a neighbour.
  struct Way {
    uint8_t length = 0;
    std::map<std::string, bool> devices;  // and whether the neighbour has ever answered there
    bool operator==(const Way&) const = default;
  };
  using Ways = std::map<wire::Address, Way>;

  // The devices that carry links, and no customer's packets: as configured, or else each neighbour's way. One that has
  // lost its address stays the way, since a wider subnet that is left may be the customers'. A gateway
  // there may answer ARP in the neighbour's name, so only a session that lasts tells the two apart.
  Names wires(const FirewallPolicy& policy, const std::vector<Interface>& interfaces, const Names& in_session);
  static Way way_to(const wire::Address& neighbor, const Way& known, const std::vector<Interface>& interfaces,
                    const Resolutions& resolutions);
  static Ways read_ways(const std::filesystem::path& file);
  void save_ways(const std::filesystem::path& file);

  Nftables nftables_;
  bool is_trial_;
  std::string installed_;
  Ways ways_;
  std::optional<Ways> saved_;
  std::map<std::string, Duration>
      moved_for_;  // by neighbour: how long it has had a session, and answered on a wider subnet
};

}  // namespace tallymesh
