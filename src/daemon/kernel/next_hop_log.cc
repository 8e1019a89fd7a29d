#include "daemon/kernel/next_hop_log.h"

#include <fmt/format.h>
#include <linux/rtnetlink.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <poll.h>
#include <sys/eventfd.h>

#include "base/codec.h"
#include "daemon/kernel/rtnetlink.h"
#include "daemon/log.h"
#include "daemon/loop/loop_timer.h"

namespace tallymesh {
namespace {

constexpr Duration kNoteLife = 950ms;  // for certain: the kernel counts its second in ticks
constexpr auto kLongestWaitForLog = 1s;
constexpr int kLogRetryMilliseconds = 1000;

// The chain comes after all of the host's own, but for the confirmation of tracked connections. A packet that cannot
// be noted must not pass, or it would be taken for another of the same addresses.
constexpr std::string_view kLogOfKind = R"(
  set taken_{kind} {{ typeof {key} . rt {ip} nexthop; {noted} }}
  set seen_{kind} {{ typeof {key}; {noted} }}
  set moved_{kind} {{ typeof {key}; {noted} }}
  chain note_{kind} {{
    update @seen_{kind} {{ {key} }} update @taken_{kind} {{ {key} . rt {ip} nexthop }} return
    counter drop comment "no room to note its next hop"
  }}
  chain note_move_{kind} {{
    update @moved_{kind} {{ {key} }} goto note_{kind}
    counter drop comment "no room to note its next hop"
  }}
  chain sort_{kind} {{
    {key} . rt {ip} nexthop != @taken_{kind} {key} @seen_{kind} goto note_move_{kind}
    goto note_{kind}
  }}
)";
constexpr std::string_view kLogHook = R"(
  chain into_the_mesh {{
    meta nfproto ipv4 jump sort_pair4
    meta nfproto ipv6 jump sort_pair6
    ip protocol {{ 6, 17 }} ip frag-off & 0x3fff == 0 @th,0,32 >= 0 jump sort_ports4
    ip6 nexthdr {{ 6, 17 }} @th,0,32 >= 0 jump sort_ports6
  }}
  chain postrouting {{ type filter hook postrouting priority 2147483646; oif {} goto into_the_mesh; }}
)";

std::string log_rules(unsigned device) {
  std::string rules;
  for (const auto& [kind, ip, more] : {std::tuple{"pair4", "ip", ". ip protocol"},
                                       {"pair6", "ip6", ". @nh,16,16"},
                                       {"ports4", "ip", ". @th,0,32"},
                                       {"ports6", "ip6", ". @th,0,32"}}) {
    rules += fmt::format(kLogOfKind, fmt::arg("kind", kind), fmt::arg("ip", ip),
                         fmt::arg("key", fmt::format("{0} saddr . {0} daddr {1}", ip, more)),
                         fmt::arg("noted", "flags dynamic, timeout; timeout 1s; size 1048576;"));
  }
  return rules + fmt::format(kLogHook, is_one_of({device}));
}

// Empty unless the rules above note them.
Bytes noted_ports(Bytes packet, bool is_ipv4) {
  const uint8_t protocol = packet[is_ipv4 ? offsetof(iphdr, protocol) : offsetof(ip6_hdr, ip6_nxt)];
  const auto ipv4 = load<iphdr>(packet.data());
  const size_t start = is_ipv4 ? ipv4.ihl * size_t{4} : sizeof(ip6_hdr);
  const bool is_fragment = is_ipv4 && (ntohs(ipv4.frag_off) & (IP_MF | IP_OFFMASK)) != 0;
  const bool has_ports = (protocol == IPPROTO_TCP || protocol == IPPROTO_UDP) && !is_fragment;
  return has_ports && start + 4 <= packet.size() ? packet.subspan(start, 4) : Bytes();
}

// Each part of a key fills whole registers of 4 bytes.
Buffer with_part(Buffer key, Bytes part) {
  key.insert(key.end(), part.begin(), part.end());
  key.resize((key.size() + 3) / 4 * 4);
  return key;
}

Bytes as_noted(const wire::Address& address, bool is_ipv4) { return Bytes(address).last(is_ipv4 ? 4 : 16); }

Descriptor follow_rule_changes() {
  const std::string what = "follow the kernel's policy rules";
  Descriptor socket(checked(::socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC | SOCK_NONBLOCK, NETLINK_ROUTE), what));
  const sockaddr_nl groups{.nl_family = AF_NETLINK,
                           .nl_groups = 1 << (RTNLGRP_IPV4_RULE - 1) | 1 << (RTNLGRP_IPV6_RULE - 1)};
  checked(::bind(socket.get(), reinterpret_cast<const sockaddr*>(&groups), sizeof groups), what);
  return socket;
}

}  // namespace

NextHopLog::NextHopLog(const std::string& tun, unsigned device)
    : device_(device),
      table_("next_hops_" + tun + "_locked", "have the kernel note its next hops into " + tun),
      origins_(tun, device),
      rule_changes_(follow_rule_changes()),
      wake_(checked(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "make an eventfd")),
      thread_(std::bind_front(&NextHopLog::follow, this)) {}

void NextHopLog::set_has_other_tables(bool has_any) {
  if (has_other_tables_.exchange(has_any) != has_any) ::eventfd_write(wake_.get(), 1);
}

void NextHopLog::expect_other_table() {
  if (has_other_tables_) return;
  set_has_other_tables(true);
  for (const Instant end = read_clock() + kLongestWaitForLog; !has_every_note() && read_clock() < end;)
    std::this_thread::sleep_for(1ms);
}

// In the order in which a change passes them.
bool NextHopLog::are_rules_unread() const {
  pollfd waiting{rule_changes_.get(), POLLIN};
  return ::poll(&waiting, 1, 0) != 0 || is_reading_rules_;
}

std::vector<NextHopLog::Key> NextHopLog::keys_of(Bytes packet, const wire::IpHeader& header) {
  const bool is_ipv4 = wire::is_ipv4(header.destination);
  const Buffer pair = with_part(with_part({}, as_noted(header.source, is_ipv4)), as_noted(header.destination, is_ipv4));
  const Bytes more = is_ipv4 ? packet.subspan(offsetof(iphdr, protocol), 1) : packet.subspan(2, 2);
  std::vector<Key> keys{{is_ipv4 ? "pair4" : "pair6", with_part(pair, more), header.destination}};
  if (const Bytes ports = noted_ports(packet, is_ipv4); !ports.empty())
    keys.push_back({is_ipv4 ? "ports4" : "ports6", with_part(pair, ports), header.destination});
  return keys;
}

// For an IPv4 packet with an IPv6 gateway the kernel notes the destination.
std::optional<bool> NextHopLog::has(const Key& key, const wire::Address& next_hop) const {
  const bool is_ipv4 = wire::is_ipv4(key.destination);
  const wire::Address& noted = is_ipv4 && !wire::is_ipv4(next_hop) ? key.destination : next_hop;
  return table_.has("taken_" + key.kind, with_part(key.bytes, as_noted(noted, is_ipv4)));
}

std::optional<bool> NextHopLog::has_moved(const Key& key) const { return table_.has("moved_" + key.kind, key.bytes); }

std::vector<CuriousRule> NextHopLog::curious_rules() const {
  const std::lock_guard lock(rules_mutex_);
  return curious_rules_;
}

std::optional<uint32_t> NextHopLog::table_of(Bytes packet, const wire::IpHeader& header,
                                             absl::FunctionRef<bool(uint32_t)> matters) {
  OriginLog::Wanted wanted;
  for (const CuriousRule& rule : curious_rules()) {
    if (!matters(rule.table)) continue;
    if (rule.asks_more) return std::nullopt;
    wanted.ports |= rule.asks_ports;
    wanted.tos |= rule.asks_tos;
  }
  if (!wants_origins_.exchange(true)) ::eventfd_write(wake_.get(), 1);
  const auto origin =
      origins_.of(packet, header, noted_ports(packet, wire::is_ipv4(header.source)), wanted, oldest_packet_);
  return origin ? table_towards(header.destination, *origin) : std::nullopt;
}

bool NextHopLog::has_every_note() const {
  const Instant since = oldest_packet_;
  return since >= kept_since_.load() && read_clock() - since < kNoteLife;
}

// Without the log, the packets whose table is in doubt are dropped.
void NextHopLog::follow(const std::stop_token& stop) {
  const std::stop_callback wake(stop, [this] { ::eventfd_write(wake_.get(), 1); });
  for (bool is_failing = false; !stop.stop_requested();) {
    try {
      read_rules();
      keep(has_other_tables_ || last_policy_.load() == Instant::max());
      if (!has_other_tables_) wants_origins_ = false;
      origins_.keep(wants_origins_);
      is_failing = false;
    } catch (const std::runtime_error& error) {
      if (!std::exchange(is_failing, true))
        write_log(LogLevel::err, {{"event", "next_hops_unknown"}, {"detail", error.what()}});
    }
    std::array<pollfd, 2> inputs{{{wake_.get(), POLLIN}, {rule_changes_.get(), POLLIN}}};
    ::poll(inputs.data(), inputs.size(), is_failing || wants_origins_ ? kLogRetryMilliseconds : -1);
    eventfd_t wakings = 0;
    ::eventfd_read(wake_.get(), &wakings);
  }
}

// A rule that has come and gone again shows only in its notifications.
void NextHopLog::read_rules() {
  if (!are_rules_unread()) return;
  is_reading_rules_ = true;
  bool has_any = false;
  const auto look = [&](const nlmsghdr& message) { has_any |= is_rule_for_other_table(message); };
  Buffer bytes(8 << 10);
  for (ssize_t size = 0; (size = ::recv(rule_changes_.get(), bytes.data(), bytes.size(), 0)) > 0 || errno == ENOBUFS;)
    size < 0 ? void(has_any = true) : void(visit_messages(Bytes(bytes).first(size), look));
  if (std::exchange(has_any, false)) last_policy_ = Instant::max();
  std::vector<CuriousRule> curious;
  const auto look_closer = [&](const nlmsghdr& message) {
    look(message);
    if (const auto rule = curious_rule_in(message)) curious.push_back(*rule);
  };
  dump_from_kernel(RTM_GETRULE, sizeof(rtmsg), look_closer, "read the kernel's policy rules");
  const std::lock_guard lock(rules_mutex_);
  curious_rules_.swap(curious);
  last_policy_ = has_any ? Instant::max() : std::min(last_policy_.load(), read_clock());
  is_reading_rules_ = false;
}

void NextHopLog::keep(bool is_wanted) {
  if (is_wanted && kept_since_.load() != Instant::max()) return;
  kept_since_ = Instant::max();
  table_.set(is_wanted ? log_rules(device_) : "");
  if (is_wanted) kept_since_ = read_clock();
}

}  // namespace tallymesh
