// Two faults of the network under a link that would otherwise show only as a bad wire: a smaller MTU than the
// configuration assumes, and a lower rate than the certificate's. They are only named: no route or verdict rests on
// this.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/types.h"

namespace tallymesh {

// Finds the largest datagram that arrives, by probes that the neighbour answers (compare RFC 8899).
class SizeSearch {
 public:
  explicit SizeSearch(size_t wanted) : wanted_(wanted) {}

  // The sizes to probe in this round: none while all is known to be well.
  std::vector<size_t> next_round();
  void on_answer(size_t size);
  // Datagrams were lost, so the way may have changed.
  void doubt() { is_sure_ = false; }

  // Empty unless larger ones keep getting lost.
  std::optional<size_t> limit() const;

 private:
  size_t wanted_;
  bool is_sure_ = false;
  size_t largest_ = 0;  // that was answered
  int rounds_ = 0;
  int confirmations_ = 0;
};

// Judges a link's seconds, one after another.
class RateWatch {
 public:
  struct Second {
    double capacity_bps = 0;
    double sent_bps = 0;
    double received_bps = 0;
    double repaired_share = 0;
    Duration round_trip{};
    bool waited_in_kernel = false;
  };

  void on_second(const Second& second);
  // What the link carried when it last seemed full although it should not have been.
  std::optional<double> full_at_bps() const { return quiet_for_ > 0 ? std::optional(full_at_bps_) : std::nullopt; }

 private:
  void follow_way(const Second& second);
  bool has_long_queue(const Second& second) const;
  bool seems_full(const Second& second) const;

  Duration least_round_trip_ = 1h;
  Duration steady_round_trip_{};
  int steady_seconds_ = 0;
  double most_unqueued_bps_ = 0;
  int full_seconds_ = 0;
  double carried_bits_ = 0;  // in those
  double full_at_bps_ = 0;
  int quiet_for_ = 0;  // seconds more, and it is forgotten
};

}  // namespace tallymesh
