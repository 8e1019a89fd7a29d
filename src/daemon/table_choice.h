// Which of the host's routing tables a packet has come by. Rules may choose by what no packet shows, as a mark or the
// device that it came in by, and by a source that has been translated since. So they are not copied: where the tables
// differ about a packet, the kernel is asked which next hop it took.
#pragma once

#include <functional>

#include "daemon/kernel_routes.h"

namespace tallymesh {

class TableChoice {
 public:
  // As NextHopLog::has.
  using WasTaken = std::function<bool(const wire::IpHeader&, const wire::Address&)>;
  using Alarm = std::function<void(const std::string&)>;

  TableChoice(KernelRoutes& routes, WasTaken was_taken, Alarm alarm)
      : routes_(routes), was_taken_(std::move(was_taken)), alarm_(std::move(alarm)) {}

  // For each packet from the TUN device, before the router has it. False if its table cannot be told.
  // `read` is as Tun::reads.
  bool admits(Instant now, Bytes packet, uint64_t read) {
    return !routes_.has_other_tables() || choose(now, packet, read);
  }
  // As Host::next_hops. For any other packet than the last that was admitted, the main table goes first.
  wire::NextHops next_hops(const wire::IpHeader& header);

  uint64_t refused() const { return refused_; }

 private:
  bool choose(Instant now, Bytes packet, uint64_t read);
  wire::NextHops common_to_those_taken(const wire::IpHeader& header, const KernelRoutes::Answers& answers) const;
  void refuse(Instant now, const wire::IpHeader& header);

  KernelRoutes& routes_;
  WasTaken was_taken_;
  Alarm alarm_;
  wire::IpHeader admitted_;
  wire::NextHops chosen_;  // for it, if the tables differed
  uint64_t read_ = 0;
  uint64_t refused_ = 0;
  Instant next_alarm_{};
};

}  // namespace tallymesh
