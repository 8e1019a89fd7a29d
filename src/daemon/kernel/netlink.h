// One question to the kernel about its network (rtnetlink(7)). A dump may wait for a lock that a routing daemon holds.
#pragma once

#include <absl/functional/function_ref.h>
#include <linux/netlink.h>

#include <functional>
#include <set>
#include <string>

#include "daemon/kernel/rtnetlink.h"

namespace tallymesh {

using VisitMessage = std::function<void(const nlmsghdr&)>;

// Returns as mnl_cb_run does, but a dump that ends with an error has failed.
int visit_messages(Bytes bytes, VisitMessage visit);

// True if a change had interrupted the dump, which mnl_cb_run would take for an error.
bool overlook_interruption(void* messages, int size);

// Empty if the message is too short for a header of that size.
Bytes payload_after(const nlmsghdr& message, size_t header_bytes);
void visit_attributes(Bytes attributes, absl::FunctionRef<void(uint16_t type, Bytes value)> visit);

// Sends the request, and visits all that it lists. False if a change came between. Throws as the next does.
bool read_dump(int socket, Bytes request, const VisitMessage& visit, const std::string& what);
// Visits all that a request of that type lists, for every family, once no change has come between. Throws
// std::system_error, about `what`.
void dump_from_kernel(uint16_t type, size_t header_bytes, const VisitMessage& visit, const std::string& what);

// A single address, with no route. `far_end` may be the same. One that is there already stays. Both throw
// std::system_error, about `what`.
void add_address(unsigned device, const wire::Address& address, const wire::Address& far_end, const std::string& what);
void remove_address(unsigned device, const wire::Address& address, const wire::Address& far_end,
                    const std::string& what);

// These three throw std::system_error. To add what is there, or remove what is not, succeeds. A route with a source,
// or that outranks last resorts, replaces the first of its prefix and metric.
std::vector<PlainRoute> read_plain_routes(unsigned device);
void add_route(unsigned device, const PlainRoute& route);
void remove_route(unsigned device, const PlainRoute& route);

// The same for `unreachable` routes with the protocol `kernel`, which routing daemons and network managers pass over.
// One is added behind the others of its prefix and metric.
std::vector<PlainRoute> read_discard_routes();
void add_discard_route(const PlainRoute& route);
void remove_discard_route(const PlainRoute& route);

// The main table's black holes and the like. To find those that lead to a nexthop object, the kernel must hand over
// all routes. Throws std::system_error.
std::vector<PlainRoute> read_discarding_routes(bool is_ipv4, bool with_objects);

struct RouteLookup {
  std::optional<PlainRoute> route;  // its prefix and metric
  bool is_discarded = false;        // by a route or a rule that the kernel does not name
};
// By which this host would now send there.
RouteLookup route_towards(const wire::Address& destination);
// True if the kernel says that packets for it go anywhere but to this host, or nowhere.
bool is_routed_elsewhere(const wire::Address& destination);
// What policy rules see of a packet, beside its destination.
struct Origin {
  wire::Address source{};
  uint32_t mark = 0;
  unsigned device = 0;  // that it came in by, unless this host has sent it
  uint8_t tos = 0;
  uint8_t protocol = 0;  // TCP, UDP or ICMP, if it and the ports are to count
  uint16_t source_port = 0;
  uint16_t destination_port = 0;
  std::optional<uint32_t> user{};  // who owns the socket
};
// The table by which this host would now route it. Empty if none would.
std::optional<uint32_t> table_towards(const wire::Address& destination, const Origin& origin);
// The index of the device by which this host would now send there, or 0. A source of zeros is left to the kernel.
// It takes no lock.
unsigned device_towards(const wire::Address& destination, const wire::Address& source);
// The same for the answers of the program that listens on that TCP or UDP port, by its socket's mark and user. Rules on
// the far end's port do not count. 0 if none listens. If that port is given, only a socket that is connected to it
// counts.
unsigned device_of_answers(const wire::Address& asker, const wire::Address& own, uint8_t protocol, uint16_t port,
                           uint16_t far_port);
// With those of the route's other next hops, which a hash of the ports may choose.
std::set<unsigned> all_devices_towards(const wire::Address& destination, const wire::Address& source);

}  // namespace tallymesh
