#include "daemon/host_check.h"

#include <fmt/core.h>
#include <net/if.h>
#include <unistd.h>

#include <fstream>

#include "daemon/firewall.h"
#include "daemon/netlink.h"
#include "daemon/underlay_watch.h"
#include "wire/signed.h"

namespace tallymesh {
namespace {

bool is_off(std::string setting) {
  std::ranges::replace(setting, '.', '/');
  return std::ifstream("/proc/sys/" + setting).get() == '0';
}

void check_forwarding(const DaemonConfig& config, std::vector<std::string>& warnings) {
  const auto certificate = wire::peek<pb::Certificate>(config.router.certificate).value();
  for (const auto& [family, setting] : {std::pair{'.', "net.ipv4.ip_forward"}, {':', "net.ipv6.conf.all.forwarding"}}) {
    const auto is_of_family = [mark = family](const std::string& prefix) {
      return prefix.find(mark) != std::string::npos;
    };
    if (std::ranges::none_of(certificate.prefixes(), is_of_family) || !is_off(setting)) continue;
    warnings.push_back(fmt::format("{} is 0, so only this host itself can use the mesh; set it to 1", setting));
  }
}

void check_routes(const DaemonConfig& config, std::vector<std::string>& warnings) {
  wire::PrefixTable<wire::Prefix> routes;
  for (const wire::Prefix& prefix : config.routes) routes.insert(prefix, prefix);
  for (const auto& [name, endpoint] : config.neighbors) {
    const auto route = routes.find(endpoint.address);
    if (!route) continue;
    warnings.push_back(
        fmt::format("the route {} covers the address of {}, {}: whenever this host has no longer route to it, "
                    "that link is down, as its datagrams may not go into the mesh itself. Narrow 'routes'",
                    to_text(*route), name, to_text(endpoint.address)));
  }
}

void check_addresses(const DaemonConfig& config, std::vector<std::string>& warnings) {
  for (const auto& [key, endpoint] : {std::pair{"listen", std::optional(config.listen)}, {"metrics", config.metrics}}) {
    if (!endpoint || !is_foreign_address(endpoint->address)) continue;
    warnings.push_back(fmt::format("'{}' is {}, but this host has no such address, so tallyd will not start here", key,
                                   endpoint->text()));
  }
}

void check_underlay_device(const std::string& device, std::vector<std::string>& warnings) {
  if (::if_nametoindex(device.c_str()) == 0) {
    warnings.push_back(fmt::format("'underlay_devices' names {}, but this host has no such device", device));
  } else if (const std::string master = master_of(device); !master.empty()) {
    warnings.push_back(fmt::format(
        "'underlay_devices' names {}, which belongs to {}. If that is a bridge or a bond, only its own name guards it",
        device, master));
  }
}

void check_firewall(const DaemonConfig& config, std::vector<std::string>& warnings) {
  for (const std::string& device : config.underlay_devices.value_or(std::vector<std::string>()))
    check_underlay_device(device, warnings);
  const FirewallPolicy policy(config);
  try {
    if (::geteuid() == 0) Firewall(/*is_trial=*/true).install(policy, Wires().look(policy, read_interfaces()).devices);
  } catch (const std::runtime_error& error) {
    warnings.push_back(std::string(error.what()) + ". tallyd will not start without it");
  }
}

}  // namespace

std::string check_loop(const DaemonConfig& config, const std::string& neighbor) {
  const wire::Address& address = config.neighbors.at(neighbor).address;
  const unsigned device = config.tun.empty() ? 0 : device_towards(address, config.listen.address);
  if (device == 0 || device != ::if_nametoindex(config.tun.c_str())) return "";
  return fmt::format(
      "this host routes the address of {}, {}, into the mesh itself, so that link is down. Mend its wire, or the "
      "route by that wire",
      neighbor, to_text(address));
}

// Another host's files can be checked here too, but not against its wires.
void require_known_wires(const std::filesystem::path& file, const DaemonConfig& config) {
  if (config.tun.empty() || is_foreign_address(config.listen.address)) return;
  const Wires::Doubts doubts = Wires().look(FirewallPolicy(config), read_interfaces()).doubts;
  if (!doubts.empty()) throw BadInput(file, doubts.begin()->second);
}

std::vector<std::string> check_host(const DaemonConfig& config) {
  std::vector<std::string> warnings;
  check_addresses(config, warnings);
  if (!config.tun.empty()) {
    check_forwarding(config, warnings);
    check_routes(config, warnings);
    check_firewall(config, warnings);
  }
  for (const auto& [name, endpoint] : config.neighbors) {
    std::string fault = check_loop(config, name);
    if (fault.empty()) fault = check_mtu(name, endpoint, config.router.datagram_bytes);
    if (!fault.empty()) warnings.push_back(fault);
  }
  return warnings;
}

}  // namespace tallymesh
