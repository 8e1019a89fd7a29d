// A router that cannot write seals nothing, but forwards as before while it lacks nothing. Once a verdict
// waits for the disk, it can neither obey nor relay that, and so must connect nobody. It advertises that it is leaving,
// relays what is still on its way, and then keeps its links down until the disk works again.
#pragma once

#include "control/flood/flooding.h"
#include "control/sync/readiness.h"

namespace tallymesh {

class DiskFailure {
 public:
  DiskFailure(const Clock& clock, link::Neighbors& links, verdict::Ledger& ledger, routing::Flooding& flooding,
              Readiness& readiness, EventWriter& event_writer)
      : clock_(clock),
        links_(links),
        ledger_(ledger),
        flooding_(flooding),
        readiness_(readiness),
        event_writer_(event_writer) {}

  bool has_failed() const { return has_failed_; }
  bool is_leaving() const { return leave_at_.has_value(); }
  bool has_left() const { return has_left_; }

  void on_failure(std::string_view why) {
    if (std::exchange(has_failed_, true)) return;
    event_writer_.note("alarm", "cannot write the ledger (" + std::string(why) +
                                    "): it seals nothing, and takes its links down if a verdict needs room");
    ledger_.set_can_store(false);
    ledger_.epochs().suspend();
    leave_if_it_must();
  }

  // After the ledger has heard of it.
  void on_stored() {
    if (!has_failed_ || !ledger_.is_stored(ledger_.last_ticket())) return;
    has_failed_ = has_left_ = false;
    ledger_.set_can_store(true);
    readiness_.fall_behind();  // it may have lost links that it could not bring back
    event_writer_.note("caught_up", "its disk works again");
  }

  void poll() {
    leave_if_it_must();
    if (!leave_at_ || clock_.now() < *leave_at_) return;
    for (const auto& link : links_.all()) link->close("this router cannot write its ledger");
    readiness_.fall_behind();
    readiness_.history().on_absence();
    leave_at_.reset();
    has_left_ = has_failed_;
    flooding_.set_leaving(false);
    flooding_.poll();
  }

 private:
  static constexpr Duration kTimeToLeave = 300ms;  // for the news to reach the ingresses, and their packets to pass

  void leave_if_it_must() {
    if (!has_failed_ || has_left_ || is_leaving() || ledger_.is_stored(ledger_.last_urgent_ticket())) return;
    event_writer_.note("alarm", "a verdict waits for the disk: all links are down until that works again");
    leave_at_ = clock_.now() + kTimeToLeave;
    flooding_.set_leaving(true);
  }

  const Clock& clock_;
  link::Neighbors& links_;
  verdict::Ledger& ledger_;
  routing::Flooding& flooding_;
  Readiness& readiness_;
  EventWriter& event_writer_;
  bool has_failed_ = false;
  bool has_left_ = false;
  std::optional<Instant> leave_at_;
};

}  // namespace tallymesh
