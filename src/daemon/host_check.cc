#include "daemon/host_check.h"

#include <fmt/core.h>
#include <net/if.h>
#include <unistd.h>

#include <fstream>

#include "daemon/firewall/firewall.h"
#include "daemon/kernel/netlink.h"
#include "daemon/net/underlay_watch.h"
#include "daemon/service_user.h"
#include "daemon/store/mark.h"
#include "wire/signed.h"

namespace tallymesh {
namespace {

// Negative if it cannot be read.
int read_setting(std::string setting) {
  std::ranges::replace(setting, '.', '/');
  int value = 0;
  return std::ifstream("/proc/sys/" + setting) >> value ? value : -1;
}

// The device takes the default when it is made.
int setting_for_tun(const DaemonConfig& config, const std::string& family, const std::string& name) {
  const int own = read_setting(fmt::format("net.{}.conf.{}.{}", family, config.tun, name));
  return own >= 0 ? own : read_setting(fmt::format("net.{}.conf.default.{}", family, name));
}

void check_device_settings(const DaemonConfig& config, std::vector<std::string>& warnings) {
  if (std::max(read_setting("net.ipv4.conf.all.rp_filter"), setting_for_tun(config, "ipv4", "rp_filter")) == 1) {
    warnings.push_back(
        fmt::format("rp_filter is 1 for {}, so packets and ICMP errors from a source that is not routed into the mesh "
                    "are lost, and path MTU discovery can fail; set net.ipv4.conf.all.rp_filter to 2",
                    config.tun));
  }
  const auto is_ipv6 = [](const wire::Prefix& route) { return !wire::is_ipv4(route.address); };
  if (std::ranges::any_of(config.routes, is_ipv6) && setting_for_tun(config, "ipv6", "disable_ipv6") == 1)
    warnings.push_back(fmt::format("IPv6 is switched off for {}, so only the IPv4 'routes' will work", config.tun));
}

void check_forwarding(const DaemonConfig& config, std::vector<std::string>& warnings) {
  const auto certificate = wire::peek<pb::Certificate>(config.router.certificate).value();
  for (const auto& [family, setting] : {std::pair{'.', "net.ipv4.ip_forward"}, {':', "net.ipv6.conf.all.forwarding"}}) {
    const auto is_of_family = [mark = family](const std::string& prefix) {
      return prefix.find(mark) != std::string::npos;
    };
    if (std::ranges::none_of(certificate.prefixes(), is_of_family) || read_setting(setting) != 0) continue;
    warnings.push_back(fmt::format("{} is 0, so only this host itself can use the mesh; set it to 1", setting));
  }
}

void check_routes(const DaemonConfig& config, std::vector<std::string>& warnings) {
  wire::PrefixTable<wire::Prefix> routes;
  for (const wire::Prefix& prefix : config.routes) {
    const bool would_be_split = config.splits_routes() && !is_default_route(prefix) && prefix.length < 128;
    if (!would_be_split) routes.insert(prefix, prefix);
  }
  for (const auto& [name, endpoint] : config.neighbors) {
    const auto route = routes.find(endpoint.address);
    if (!route) continue;
    warnings.push_back(
        fmt::format("the route {} covers the address of {}, {}: whenever this host has no longer route to it, "
                    "that link is down, as its datagrams may not go into the mesh itself. Narrow 'routes'",
                    to_text(*route), name, to_text(endpoint.address)));
  }
}

std::string lacks_address(std::string_view key, const Endpoint& endpoint, std::string_view effect) {
  return fmt::format("'{}' is {}, but this host has no such address: {}", key, endpoint.text(), effect);
}

void check_addresses(const DaemonConfig& config, std::vector<std::string>& warnings) {
  if (const std::string fault = check_listen(config); !fault.empty()) warnings.push_back(fault);
  if (config.metrics && is_foreign_address(config.metrics->address))
    warnings.push_back(lacks_address("metrics", *config.metrics, "none can be scraped without it"));
  if (has_metrics_among_customers(config)) warnings.emplace_back(kMetricsAmongCustomers);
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
  if (::geteuid() != 0) return;
  if (const std::string lack = Firewall::shortcoming(); !lack.empty()) warnings.push_back(lack);
}

}  // namespace

std::string check_listen(const DaemonConfig& config) {
  if (!is_foreign_address(config.listen.address)) return "";
  return lacks_address("listen", config.listen,
                       "no link comes up without it. Behind NAT, give the router a 'listen' in the mesh file");
}

std::string check_loop(const DaemonConfig& config, const std::string& neighbor) {
  const wire::Address& address = config.neighbors.at(neighbor).address;
  const unsigned device = config.tun.empty() ? 0 : device_of_link(config, neighbor);
  // Not by the name's index: if no device has that name, the kernel would wait for modprobe.
  if (device == 0 || device_name(device) != config.tun) return "";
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

void require_ports_for_service(const std::filesystem::path& file, const DaemonConfig& config) {
  const int first_open = read_setting("net.ipv4.ip_unprivileged_port_start");
  for (const auto& [key, endpoint] :
       {std::pair{"listen", std::optional(config.listen)}, {"metrics", config.metrics}, {"noc", config.noc}}) {
    if (!endpoint || endpoint->port == 0 || endpoint->port >= first_open) continue;
    if (!is_service_config(file) || !service_lacks("cap_net_bind_service")) return;
    throw std::runtime_error(fmt::format(
        "'{}' is {}, but the service may have no port under {}. Choose another, or add CAP_NET_BIND_SERVICE to its "
        "AmbientCapabilities and CapabilityBoundingSet with `systemctl edit tallyd`",
        key, endpoint->text(), first_open));
  }
}

std::vector<std::string> check_host(const DaemonConfig& config) {
  std::vector<std::string> warnings;
  check_addresses(config, warnings);
  if (!config.tun.empty()) {
    check_forwarding(config, warnings);
    check_device_settings(config, warnings);
    check_routes(config, warnings);
    check_firewall(config, warnings);
  }
  if (!Mark::is_in_memory(config.mark_file())) {
    warnings.push_back(
        fmt::format("{} is not on tmpfs, so every restart counts as a reboot: the router seals and answers only once "
                    "it has met another that can vouch for the ledger. Set 'mark' to a file on tmpfs",
                    config.mark_file().string()));
  }
  for (const auto& [name, endpoint] : config.neighbors) {
    std::string fault = check_loop(config, name);
    if (fault.empty()) fault = check_mtu(config, name, config.router.datagram_bytes);
    if (!fault.empty()) warnings.push_back(fault);
  }
  return warnings;
}

}  // namespace tallymesh
