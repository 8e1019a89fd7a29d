#include "daemon/firewall/wires.h"

#include <fmt/format.h>
#include <net/if.h>

#include <fstream>
#include <sstream>

#include "daemon/kernel/netlink.h"
#include "operator/circuits.h"
#include "operator/files.h"
#include "wire/signed.h"

namespace tallymesh {
namespace {

bool fits_a_rule(unsigned char c) { return std::isgraph(c) && c != '"' && c != '\\' && c != '*'; }

// Unspecified if the kernel chooses.
wire::Address own_end_of(const FirewallPolicy& policy, const std::string& neighbor) {
  const auto source = policy.sources.find(neighbor);
  return source == policy.sources.end() ? policy.listen.address : source->second;
}

}  // namespace

std::vector<Endpoint> far_ends_of_bundles(const DaemonConfig& config) {
  const auto certificate = wire::peek<pb::Certificate>(config.router.certificate).value_or(pb::Certificate());
  std::vector<Endpoint> ends;
  for (const auto& link : certificate.links()) {
    const bool is_probed = config.probed_links.contains(link.name());
    for (int circuit = 0; circuit < std::max(link.circuits_size(), int{is_probed}); ++circuit) {
      if (is_probed || link.circuits(circuit).source_ports() > 1)
        ends.push_back(config.neighbors.at(circuit_name(link.name(), circuit)));
    }
  }
  return ends;
}

Wires::Way Wires::way_to(const wire::Address& neighbor, const Way& known, const std::vector<Interface>& interfaces,
                         const Resolutions& resolutions) {
  Way way;
  for (const Interface& one : interfaces) {
    if (!one.adjoins(neighbor)) continue;
    if (one.subnet.length > way.length) way = {one.subnet.length};
    if (one.subnet.length == way.length && !one.is_loopback) way.devices[one.device] = false;
  }
  for (auto& [device, has_answered] : way.devices) {
    has_answered = resolutions.of(device, neighbor).value_or(false) ||
                   (known.devices.contains(device) && known.devices.at(device));
  }
  return way;
}

// It completes "NAME is ...". Empty if the way is known, or the neighbour is on this host.
std::string Wires::doubt_about(const wire::Address& neighbor, const Way& way, const std::string& routed_by,
                               const std::vector<Interface>& interfaces) {
  const auto is_routed_there = [&](const Interface& one) { return one.device == routed_by; };
  const auto route = std::ranges::find_if(interfaces, is_routed_there);
  if (route != interfaces.end() && route->is_loopback) return "";
  const bool has_route = !routed_by.empty();
  if (way.devices.empty()) return "on no subnet of this host" + (has_route ? ", but is reached by " + routed_by : "");
  for (const Interface& one : interfaces) {
    if (!one.adjoins(neighbor) || one.is_loopback) continue;
    const bool is_way = way.devices.contains(one.device);
    if (!one.has_arp && (is_way || is_routed_there(one)))
      return fmt::format("on the subnet of {}, which has no ARP to show that it is there", one.device);
    if (is_way && one.is_running && has_route && !way.devices.contains(routed_by))
      return fmt::format("on the subnet of {}, but is reached by {}", one.device, routed_by);
  }
  return "";
}

bool Wires::holds_both_ends(const Way& way, const wire::Address& own, const std::vector<Interface>& interfaces) {
  return std::ranges::any_of(
      interfaces, [&](const Interface& one) { return one.address == own && way.devices.contains(one.device); });
}

// While a wire lacks its address, the way to its neighbour falls to the default route, which may be the customers'.
void Wires::guard_route_to(const std::string& neighbor, const FirewallPolicy& policy, bool has_session,
                           Found& found) const {
  if (!has_session && is_foreign_address(own_end_of(policy, neighbor))) return;
  if (!met_.contains(neighbor)) return void(found.awaited.insert(neighbor));
  found.devices.insert(device_name(device_of_link(policy, neighbor)));
  for (const unsigned other :
       all_devices_towards(policy.neighbors.at(neighbor).address, source_of_link(policy, neighbor)))
    found.devices.insert(device_name(other));
}

Wires::Found Wires::look(const FirewallPolicy& policy, const std::vector<Interface>& interfaces,
                         const Names& in_session) {
  Found found;
  for (const std::string& device : policy.underlay_devices.value_or(std::vector<std::string>()))
    found.devices.insert(main_name_of(device));
  if (!saved_) saved_ = ways_ = read_ways(policy.ways_file);
  met_.insert(in_session.begin(), in_session.end());
  const Resolutions resolutions;
  auto moved_before = std::exchange(moved_for_, {});
  Ways ways;
  for (const auto& [name, endpoint] : policy.neighbors) {
    const wire::Address& address = endpoint.address;
    const Way& known = ways_[address];
    Way way = way_to(address, known, interfaces, resolutions);
    const auto is_known_wire = [&](const Interface& one) {
      return one.adjoins(address) && known.devices.contains(one.device);
    };
    if (way.length < known.length && std::ranges::none_of(interfaces, is_known_wire)) {
      const bool is_answered = std::ranges::any_of(way.devices, [](const auto& one) { return one.second; });
      if (is_answered && in_session.contains(name)) moved_for_[name] = moved_before[name] + kPause;
      // The first look proves nothing, and each has the sessions as they were a pause ago.
      if (moved_for_[name] <= policy.longest_silence + 2 * kPause) way = known;
    }
    const bool is_known =
        std::ranges::any_of(way.devices, [&](const auto& one) { return known.devices.contains(one.first); });
    const bool is_guess =
        !is_known && !met_.contains(name) && !holds_both_ends(way, own_end_of(policy, name), interfaces);
    if (!way.devices.empty() && !is_guess) ways[address] = way;
    if (policy.underlay_devices) continue;
    for (const auto& [device, has_answered] : way.devices) {
      if (!has_answered && !resolutions.of(device, address).value_or(true)) continue;
      is_guess ? found.awaited.insert(name) : found.devices.insert(device);
    }
    std::string routed_by = device_name(device_of_link(policy, name));
    if (routed_by == policy.tun) routed_by.clear();
    if (const std::string doubt = doubt_about(address, way, routed_by, interfaces); !doubt.empty()) {
      if (!routed_by.empty()) guard_route_to(name, policy, in_session.contains(name), found);
      found.doubts[name] = fmt::format(
          "{} is {}. So its wire is not known, and nothing from the mesh may leave by a device that may carry that "
          "link. "
          "List the devices that carry links and no customers in 'underlay_devices', or write [] there if customers "
          "share them all",
          name, doubt);
    }
  }
  ways_ = std::move(ways);
  found.devices.erase(policy.tun);
  found.devices.erase("");  // the name of an index that no device has
  find_indexes(found);
  return found;
}

void Wires::find_indexes(Found& found) {
  auto before = std::exchange(indexes_, {});
  for (const std::string& device : found.devices) {
    const unsigned now = ::if_nametoindex(device.c_str());
    const unsigned index = now != 0 ? now : before[device];
    if (!device_name(index).empty()) found.indexes.insert(indexes_[device] = index);
  }
}

Wires::Ways Wires::read_ways(const std::filesystem::path& file) {
  Ways ways;
  std::istringstream lines(read_file_or_nothing(file));
  for (std::string line; std::getline(lines, line);) {
    int length = 0;
    std::string neighbor;
    std::string device;
    std::string remark;
    std::istringstream(line) >> neighbor >> length >> device >> remark;
    const auto address = parse_address(neighbor);
    if (!address || device.empty() || device.size() >= IFNAMSIZ || !std::ranges::all_of(device, fits_a_rule)) continue;
    ways[*address].length = static_cast<uint8_t>(length);
    ways[*address].devices[device] = remark.empty();
  }
  return ways;
}

void Wires::save(const FirewallPolicy& policy) {
  if (ways_ == saved_) return;
  std::string text;
  for (const auto& [neighbor, way] : ways_) {
    for (const auto& [device, has_answered] : way.devices)
      text += fmt::format("{} {} {}{}\n", to_text(neighbor), way.length, device, has_answered ? "" : " unanswered");
  }
  // The disk may be full. The next look tries again.
  if (std::ofstream(policy.ways_file) << text << std::flush) saved_ = ways_;
}

}  // namespace tallymesh
