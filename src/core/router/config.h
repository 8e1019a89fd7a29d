// What a router is told when it starts.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "crypto/keys.h"
#include "wire/certificate.h"
#include "wire/features.h"
#include "wire/ip.h"

namespace tallymesh {

namespace wire {
class Roster;
}

// Told apart by source address. Packets that match none belong to the customer "other".
struct Customer {
  std::string name;
  std::vector<wire::Prefix> prefixes;
  bool operator==(const Customer&) const = default;
};

struct RouterConfig {
  wire::OperatorKey operator_key;
  crypto::Secret key_seed{};
  pb::Signed certificate;  // names this router, its links and its prefixes
  std::vector<Customer> customers;
  std::span<const wire::Feature> features;
  bool can_deliver = true;  // false if the host has nowhere to put a customer's packet

  // The longest that an egress waits before it reports on a route where nothing went wrong. The same everywhere.
  Duration interval = 3s;
  // How long a neighbour may leave traffic unanswered, beyond the round trip, before its link is down.
  Duration dead_time = 250ms;
  // The largest UDP payload that every link carries. Packets for one neighbour share a datagram.
  size_t datagram_bytes = 1472;
  // While routers differ in that, the largest of theirs: such datagrams are taken, and their packets passed on. Not
  // more, or a neighbour could have this router send what its other wires lose.
  size_t accept_datagram_bytes = 0;
  // How long the host gathers input before each poll, if it does. What gathers for a neighbour goes as one train.
  Duration batch{};
  // The most that an ingress keeps of its latest packets. Fast reroute needs about 80 ms of them.
  size_t reroute_buffer_bytes = 16 << 20;
  // Record verdicts and raise alerts, but move no traffic. It lets an operator see what the routers would do, at no
  // risk; that gain was not measured. Off, because it protects nobody, and even with no attacker more is lost (GEANT at
  // 300 packets/s: 2.3 to 2.4% against 1.7 to 1.9%). Turn it on for a first deployment, or as a baseline.
  // See journal/runs/earlier-results/steering.md and journal/runs/incident-drill.md.
  bool observe_only = false;
  // Whether a mesh that was down as a whole begins to seal by itself only at a host whose clock is synchronised.
  // Without that, one whose disks and clocks have all gone back seals old epochs again. See
  // journal/decisions/whole-stores.md.
  bool requires_ntp = true;
  // For the test bed: no reports and no traces, so that the segment summaries can be seen to work by themselves.
  // What it saves in control traffic was not measured. Off, because an attacker that makes excuses then lasts 17 to
  // 28 s, and a silent one 35 s. Turn it on only to test the summaries. See journal/decisions/summaries.md.
  bool summaries_only = false;

  size_t largest_datagram() const { return std::max(datagram_bytes, accept_datagram_bytes); }
};

// The bounds on datagram_bytes. The smallest leaves customers the MTU that IPv6 demands.
size_t smallest_datagram();
inline constexpr size_t kLargestDatagram = 65507;

// The largest IP packet that crosses the mesh.
size_t customer_mtu(size_t datagram_bytes);

// Empty if a router can start from this; else one sentence on what is wrong.
std::string check_config(const RouterConfig& config);
// The same, but for its keys and signatures.
std::string check_terms(const RouterConfig& config);

struct Boot {
  // A snapshot of memory holds the mark. So it is void if the wall clock, less the monotonic clock, has moved by over
  // 10 s since the last seal, as it does when the clock of a restored machine is put right.
  static bool is_mark_valid(Duration marked_offset, Duration offset) {
    return std::chrono::abs(offset - marked_offset) <= 10s;
  }

  crypto::Secret seed{};  // fresh for every start: the router's only source of randomness
  Instant now;
  MeshTime wall_clock;  // read once; from here on the router keeps time by the monotonic clock and its neighbours
  std::map<std::string, std::string> stored;  // what Host::store was given. Anything may be missing, old or damaged
  // The host's mark proves that `stored` has every write that was confirmed: see Host::mark_store.
  bool is_whole = false;
  std::shared_ptr<const wire::Roster> roster;  // may be null
  // The worker and the control plane are kept apart, so that each can have a thread: see docs/reference/planes.md.
  bool keeps_planes_apart = false;
  // Only then, for the simulator: draws the wait of each event, and of each turn's commands.
  std::function<Duration()> queue_delay{};
};

}  // namespace tallymesh
