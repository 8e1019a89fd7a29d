// The next hops by which the kernel has sent each pair of addresses into the TUN device in the last second, kept by the
// kernel itself in an nftables set. It notes a packet before the device has it, and after any translation.
//
// That costs every packet something, so it is kept only while the host has a rule or a route for another table than
// the main one. A thread of its own sees to that, and follows the rules.
#pragma once

#include <atomic>
#include <thread>

#include "daemon/kernel/origin_log.h"
#include "wire/ip.h"

namespace tallymesh {

class NextHopLog {
 public:
  // What the kernel notes a packet under, beside its next hop.
  struct Key {
    std::string kind;
    Buffer bytes;
    wire::Address destination;
  };
  // First its addresses, with an IPv4 protocol or an IPv6 flow label. Then, if it shows ports, its addresses with
  // those. A multipath route may hash by either.
  static std::vector<Key> keys_of(Bytes packet, const wire::IpHeader& header);

  // Throws std::runtime_error.
  NextHopLog(const std::string& tun, unsigned device);

  // These two are for the thread that follows the routes. The second also waits until every packet has its note, but
  // for a second at most.
  void set_has_other_tables(bool has_any);
  void expect_other_table();

  // The rest never waits. Every packet that has yet to be offered was routed after this time.
  void set_oldest_packet(Instant since) { oldest_packet_ = since; }
  // Whether a rule may have come or gone that this has yet to hear of. It takes a system call.
  bool are_rules_unread() const;
  bool had_rule_for_other_table() const { return oldest_packet_.load() < last_policy_.load(); }
  // Each is one question to the kernel, and empty if that cannot be asked.
  std::optional<bool> has(const Key& key, const wire::Address& next_hop) const;
  std::optional<bool> has_moved(const Key& key) const;  // to a second next hop, whichever
  // The table by which the kernel would route that packet again. Empty if a rule that asks about more than is noted
  // leads to a table that `matters`, which may be kAnyTable. The first call has the notes begun that this needs.
  std::optional<uint32_t> table_of(Bytes packet, const wire::IpHeader& header,
                                   absl::FunctionRef<bool(uint32_t)> matters);
  // Whether the packet's own note was there for the questions so far.
  bool has_every_note() const;

 private:
  void follow(const std::stop_token& stop);
  void read_rules();
  std::vector<CuriousRule> curious_rules() const;
  void keep(bool is_wanted);

  unsigned device_;
  LockedTable table_;
  OriginLog origins_;
  std::atomic<bool> wants_origins_ = false;
  mutable std::mutex rules_mutex_;
  std::vector<CuriousRule> curious_rules_;
  Descriptor rule_changes_;
  Descriptor wake_;
  std::atomic<bool> is_reading_rules_ = true;
  std::atomic<Instant> last_policy_ = Instant::never();  // max() while it lasts
  std::atomic<Instant> kept_since_ = Instant::max();
  std::atomic<bool> has_other_tables_ = false;
  std::atomic<Instant> oldest_packet_{};
  std::jthread thread_;
};

}  // namespace tallymesh
