#include "daemon/firewall/firewall.h"

#include <fmt/format.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>

#include <fstream>

#include "base/codec.h"
#include "daemon/firewall/firewall_rules.h"
#include "daemon/kernel/netlink.h"

namespace tallymesh {
namespace {

size_t place_of_hop_limit(Bytes packet) {
  return packet[0] >> 4 == 4 ? offsetof(iphdr, ttl) : offsetof(ip6_hdr, ip6_hlim);
}

// Of 4 or 16 bytes.
wire::Address address_in(Bytes part) {
  wire::Address address{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};
  std::ranges::copy_backward(part, address.end());
  return address;
}

// With the size of an address.
constexpr std::array<std::pair<char, size_t>, 2> kGuardedFamilies{{{'4', 4}, {'6', 16}}};

// The key has two addresses, the protocol, perhaps the far end's port, and the host's. Each fills whole registers.
unsigned device_of_answers_in(Bytes key, size_t size) {
  const auto port = [](Bytes part) { return ntohs(load<uint16_t>(part.data())); };
  const Bytes ports = key.subspan(2 * size + 4);
  return device_of_answers(address_in(key.first(size)), address_in(key.subspan(size, size)), key[2 * size],
                           port(ports.last(4)), ports.size() > 4 ? port(ports) : 0);
}

bool is_in_user_namespace() {
  uint32_t inside = 0;
  uint32_t outside = 0;
  uint32_t users = 0;
  return (std::ifstream("/proc/self/uid_map") >> inside >> outside >> users) && users != UINT32_MAX;
}

// Recent kernels let no rule change a packet in a user namespace.
bool may_clear_marks() try {
  if (is_in_user_namespace()) TableCompiler("").compile("chain c { ip dscp set cs0; }");
  return true;
} catch (const std::runtime_error&) {
  return false;
}

}  // namespace

std::string Firewall::shortcoming() {
  if (may_clear_marks()) return "";
  return "in this container the firewall may not clear the mark CS6, so on a full link others can crowd out the host's "
         "BGP";
}

Firewall::Firewall(const std::string& tun, unsigned device)
    : tun_(tun),
      device_(device),
      table_("tallymesh_" + tun + "_locked", "install the firewall for " + tun),
      clears_marks_(may_clear_marks()) {}

void Firewall::install(const FirewallPolicy& policy, const Wires::Found& wires) {
  const uint64_t spoofed = table_.packets_counted_in("spoofed");
  new_spoofed_ += spoofed - std::exchange(spoofed_in_table_, spoofed);
  if (table_.set(firewall_rules(device_, policy, wires, clears_marks_))) spoofed_in_table_ = 0;
}

void Firewall::try_out(const FirewallPolicy& policy, const Wires::Found& wires) {
  TableCompiler("install the firewall for " + policy.tun + ", which needs CAP_NET_ADMIN and nftables")
      .compile(firewall_rules(0, policy, wires, may_clear_marks()));
}

void Firewall::remove_saved_tables() const {
  for (const std::string& table : {"tallymesh_" + tun_, "next_hops_" + tun_})
    remove_table(table, "remove the outdated nftables table " + table);
}

void Firewall::admit_detours(const std::vector<Interface>& interfaces) {
  Wires::Names without_carrier;
  for (const Interface& one : interfaces) {
    if (!one.is_running) without_carrier.insert(one.device);
  }
  if (without_carrier_ != without_carrier) {
    for (const char* set : {"may_be_a_detour", "detoured"}) table_.clear(set);
    without_carrier_ = without_carrier;
  }
  if (without_carrier.empty()) return;
  std::vector<Buffer> tun{Buffer(IFNAMSIZ)};
  std::ranges::copy(device_name(device_), tun[0].begin());
  // Each transaction makes any nft that is reading the ruleset begin again.
  if (table_.has("may_be_a_detour", tun[0]) != true) table_.add("may_be_a_detour", tun);
  std::vector<Buffer> pairs = table_.keys("unreached");
  std::erase_if(pairs, [&](Bytes pair) {
    return device_towards(address_in(pair.first(4)), address_in(pair.last(4))) != device_;
  });
  table_.add("detoured", pairs);
}

// The asker chooses its own port, so a rule on that must not count: it could then reach any listener in any name.
void Firewall::admit_askers() {
  for (const auto& [version, size] : kGuardedFamilies) {
    std::set<Buffer> heard;
    std::set<Buffer> pairs;
    for (const Buffer& key : table_.keys(fmt::format("askers{}", version))) {
      const Bytes pair = Bytes(key).first(2 * size);
      if (device_of_answers_in(key, size) != device_) continue;
      heard.insert(key);
      pairs.emplace(pair.begin(), pair.end());
    }
    table_.replace(fmt::format("heard_pairs{}", version), pairs);
    table_.replace(fmt::format("heard{}", version), heard);
  }
}

// Each counts as if the host had just sent on it.
void Firewall::admit_connections() {
  for (const auto& [version, size] : kGuardedFamilies) {
    std::vector<Buffer> flows = table_.keys(fmt::format("unknown_flows{}", version));
    const std::string sent = fmt::format("sent_ports{}", version);
    std::erase_if(flows, [&, size = size](const Buffer& key) {
      return table_.has(sent, key) == true || device_of_answers_in(key, size) != device_;
    });
    try {
      table_.add(sent, flows);
    } catch (const std::runtime_error&) {
      continue;  // it is full, which must not keep the rest of the guard from following the host
    }
  }
}

bool Firewall::is_warning(Bytes packet) { return packet[place_of_hop_limit(packet)] == 0; }

void Firewall::make_warning(std::span<uint8_t> packet) {
  const uint32_t hops = std::exchange(packet[place_of_hop_limit(packet)], 0);
  if (packet[0] >> 4 != 4) return;
  const uint32_t sum = ntohs(load<iphdr>(packet.data()).check) + (hops << 8);  // RFC 1141
  store(&packet[offsetof(iphdr, check)], htons(sum + (sum >> 16)));
}

}  // namespace tallymesh
