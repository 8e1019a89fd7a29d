#include "daemon/next_hop_log.h"

#include <fmt/format.h>
#include <linux/rtnetlink.h>
#include <poll.h>
#include <sys/eventfd.h>

#include "daemon/log.h"
#include "daemon/rtnetlink.h"
#include "daemon/turns.h"

namespace tallymesh {
namespace {

constexpr Duration kNoteLife = 950ms;  // for certain: the kernel counts its second in ticks
constexpr auto kLongestWaitForLog = 1s;
constexpr int kLogRetryMilliseconds = 1000;

// The chain comes after all of the host's own, but for the confirmation of tracked connections. A packet that cannot
// be noted must not pass, or it would be taken for another of the same addresses.
constexpr std::string_view kLogOfFamily = R"(
  set taken{v} {{ type ipv{v}_addr . ipv{v}_addr . ipv{v}_addr; {noted} }}
  set pairs{v} {{ type ipv{v}_addr . ipv{v}_addr; {noted} }}
  set moved{v} {{ type ipv{v}_addr . ipv{v}_addr; {noted} }}
  chain note{v} {{
    update @pairs{v} {{ {pair} }} update @taken{v} {{ {pair} . rt {ip} nexthop }} accept
    counter drop comment "no room to note its next hop"
  }}
  chain note_move{v} {{
    update @moved{v} {{ {pair} }} goto note{v}
    counter drop comment "no room to note its next hop"
  }}
  chain sort{v} {{
    {pair} . rt {ip} nexthop != @taken{v} {pair} @pairs{v} goto note_move{v}
    goto note{v}
  }}
)";
constexpr std::string_view kLogHook = R"(
  chain into_the_mesh {{
    type filter hook postrouting priority 2147483646
    oif {0} meta nfproto ipv4 goto sort4
    oif {0} meta nfproto ipv6 goto sort6
  }}
)";

std::string log_rules(unsigned device) {
  std::string rules;
  for (const auto& [version, ip] : {std::pair{4, "ip"}, {6, "ip6"}}) {
    rules += fmt::format(kLogOfFamily, fmt::arg("v", version), fmt::arg("ip", ip),
                         fmt::arg("pair", fmt::format("{0} saddr . {0} daddr", ip)),
                         fmt::arg("noted", "flags dynamic, timeout; timeout 1s; size 1048576;"));
  }
  return rules + fmt::format(kLogHook, is_one_of({device}));
}

Descriptor follow_rule_changes() {
  const std::string what = "follow the kernel's policy rules";
  Descriptor socket(checked(::socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC | SOCK_NONBLOCK, NETLINK_ROUTE), what));
  const sockaddr_nl groups{.nl_family = AF_NETLINK,
                           .nl_groups = 1 << (RTNLGRP_IPV4_RULE - 1) | 1 << (RTNLGRP_IPV6_RULE - 1)};
  checked(::bind(socket.get(), reinterpret_cast<const sockaddr*>(&groups), sizeof groups), what);
  return socket;
}

Buffer key_of(bool is_ipv4, std::initializer_list<wire::Address> addresses) {
  Buffer key;
  key.reserve(addresses.size() * sizeof(wire::Address));
  for (const wire::Address& address : addresses)
    key.insert(key.end(), address.end() - (is_ipv4 ? 4 : 16), address.end());
  return key;
}

}  // namespace

NextHopLog::NextHopLog(const std::string& tun, unsigned device)
    : device_(device),
      table_("next_hops_" + tun + "_locked", "have the kernel note its next hops into " + tun),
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

// For an IPv4 packet with an IPv6 gateway the kernel notes the destination.
std::optional<bool> NextHopLog::has(const wire::IpHeader& header, const wire::Address& next_hop) const {
  const bool is_ipv4 = wire::is_ipv4(header.destination);
  const wire::Address& noted = is_ipv4 && !wire::is_ipv4(next_hop) ? header.destination : next_hop;
  return table_.has(is_ipv4 ? "taken4" : "taken6", key_of(is_ipv4, {header.source, header.destination, noted}));
}

std::optional<bool> NextHopLog::has_moved(const wire::IpHeader& header) const {
  const bool is_ipv4 = wire::is_ipv4(header.destination);
  return table_.has(is_ipv4 ? "moved4" : "moved6", key_of(is_ipv4, {header.source, header.destination}));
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
      is_failing = false;
    } catch (const std::runtime_error& error) {
      if (!std::exchange(is_failing, true))
        write_log(LogLevel::err, {{"event", "next_hops_unknown"}, {"detail", error.what()}});
    }
    std::array<pollfd, 2> inputs{{{wake_.get(), POLLIN}, {rule_changes_.get(), POLLIN}}};
    ::poll(inputs.data(), inputs.size(), is_failing ? kLogRetryMilliseconds : -1);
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
  dump_from_kernel(RTM_GETRULE, sizeof(rtmsg), look, "read the kernel's policy rules");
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
