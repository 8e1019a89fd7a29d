// Where a router that cannot keep up sheds load: at the one place that needs no excuse, before packets are stamped.
#pragma once

#include <algorithm>
#include <array>

#include "base/pacing.h"

namespace tallymesh::forward {

class Intake {
 public:
  // A router that gathers its input for long does so because it has little of a core, which fewer packets fill.
  explicit Intake(Duration batch = 0s) : spared_(spared_pps(batch), kMostSpared) {}

  // Test copies are made of this sender's packets. To shed those would make a shortage cost the time to name an
  // attacker.
  struct Sender {
    RouterId egress;
    CustomerId customer;
    bool operator==(const Sender&) const = default;
  };
  void on_copied(Instant now, Sender sender) {
    auto* place = std::ranges::find(victims_, sender, &Victim::sender);
    if (place == victims_.end()) place = std::ranges::min_element(victims_, {}, &Victim::until);
    *place = {sender, now + kVictimMemory};
  }
  // Of a packet that admits() has turned away. A victim may be the whole load, so they have a budget.
  bool spares(Instant now, Sender sender) {
    const auto is_it = [&](const Victim& one) { return one.sender == sender && now < one.until; };
    return std::ranges::any_of(victims_, is_it) && for_victims_.take(now);
  }

  // Lets in that share of the packets, evenly spaced, whoever sent them. A lag that has another cause, such as a busy
  // hypervisor, does not shorten however much is shed. So it never sheds to below a rate that could not fill a
  // processor.
  bool admits(Instant now, double share) {
    if (share >= 1 || spared_.take(now)) return true;
    credit_ += share;
    if (credit_ < 1) return false;
    credit_ -= 1;
    return true;
  }

 private:
  static constexpr double kMostSpared = 2000;  // packets a second
  static constexpr Duration kShortBatch = 7ms;
  static double spared_pps(Duration batch) {
    return kMostSpared * (seconds(kShortBatch) / seconds(std::max(batch, kShortBatch)));
  }

  static constexpr Duration kVictimMemory = 2s;  // as long as a search for the copies' routes may pause
  struct Victim {
    Sender sender{};
    Instant until = Instant::never();
  };

  std::array<Victim, 8> victims_;
  TokenBucket for_victims_{kMostSpared, kMostSpared};
  double credit_ = 0;
  TokenBucket spared_;
};

}  // namespace tallymesh::forward
