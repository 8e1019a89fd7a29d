// Which of the host's routing tables a packet has come by. Rules may choose by what no packet shows, as a mark or the
// device that it came in by, and by a source that has been translated since. So they are not copied: the kernel is
// asked which next hop each packet took. That is so even where only one table leads into the mesh, since the kernel
// uses a new route before it tells of it. A packet that is older than the kernel's notes is dropped.
#pragma once

#include <functional>

#include "daemon/kernel/kernel_routes.h"
#include "daemon/kernel/next_hop_log.h"
#include "daemon/net/queue_age.h"
#include "daemon/net/tun.h"

namespace tallymesh {

class TableChoice {
 public:
  // As RouteFollower::is_behind.
  using IsBehind = std::function<bool()>;
  using Alarm = std::function<void(const std::string&)>;

  TableChoice(KernelRoutes& routes, NextHopLog& log, IsBehind is_behind, Alarm alarm)
      : routes_(routes), log_(log), is_behind_(std::move(is_behind)), alarm_(std::move(alarm)) {}

  // Before a turn's reads of the TUN device. `reads` and `read` are as Tun::reads.
  void on_turn(Instant now, uint64_t reads);
  // After some reads, before their packets are offered.
  void on_read();
  // For each packet from the device, before the router has it. False if its table cannot be told.
  bool admits(Instant now, Bytes packet, uint64_t read) { return !may_have_policy_ || choose(now, packet, read); }
  // No packet waits that was routed before the changes so far.
  void on_tun_emptied();
  // As Host::next_hops. For any other packet than the last that was admitted, the main table goes first.
  wire::NextHops next_hops(const wire::IpHeader& header);

  uint64_t refused() const { return refused_; }

 private:
  bool choose(Instant now, Bytes packet, uint64_t read);
  wire::NextHops by_the_notes(Bytes packet, const KernelRoutes::Answers& answers) const;
  bool may_be_older_than_a_change(uint64_t read);
  bool is_cause_for_alarm(Instant now, Bytes packet, const KernelRoutes::Answers& answers);
  wire::NextHops common_to_those_taken(const NextHopLog::Key& key, const KernelRoutes::Answers& answers) const;
  void add_fallbacks(Bytes packet, const KernelRoutes::Answers& answers);
  void raise_alarm(Instant now, const wire::IpHeader& header);

  KernelRoutes& routes_;
  NextHopLog& log_;
  IsBehind is_behind_;
  Alarm alarm_;
  QueueAge age_{Tun::kQueuePackets};
  bool may_have_policy_ = true;  // these two as of the last reads
  bool was_behind_ = true;
  wire::IpHeader admitted_;
  wire::NextHops chosen_;  // for it
  uint64_t admitted_read_ = 0;
  uint64_t seen_changes_ = 0;
  uint64_t last_read_in_doubt_ = 0;
  uint64_t refused_ = 0;
  uint64_t changes_at_refusal_ = 0;
  Instant first_refusal_{};  // since those changes
  Instant next_alarm_{};
};

}  // namespace tallymesh
