// The end that probes. It gets a ticket, sends a round's probes under it, signs what it sent, and waits for the
// neighbour's signed answer. A neighbour that is not there gives no ticket, and so loses no probe.
#pragma once

#include <deque>

#include "base/pacing.h"
#include "control/probe/channel.h"
#include "control/probe/hop_tracer.h"
#include "control/probe/plan.h"

namespace tallymesh::probe {

class Sender {
 public:
  struct Terms {
    Plan plan;
    uint64_t capacity_bps = 0;  // 0 if it is not certified
    std::string destination;    // these two are only signed
    std::string circuit_id;

    bool operator==(const Terms&) const = default;
  };

  Sender(Channel& channel, Terms terms);

  void poll(Instant now);
  void on_word(Instant now, MeshTime time, const wire::LinkProbe& word);
  void on_time_exceeded(Instant now, size_t port, const wire::Address& from) { tracer_.on_hop(now, port, from); }

  // The plan's, or what the share of the link allows.
  double pps() const { return pps_; }
  // For which the neighbour gave no counts.
  uint64_t void_rounds() const { return void_rounds_; }

 private:
  struct Unanswered {
    uint64_t ticket;
    pb::Signed sent;
    Instant next_try;
    int tries = 0;
    Pieces answer;
  };

  void begin_round(Instant now, MeshTime time, uint64_t ticket);
  void send_probes(Instant now, pb::ProbesSent& round);
  void end_round(Instant now, pb::ProbesSent round);
  void trace(Instant now);
  void ask_for_answers(Instant now);
  void on_answer(const wire::LinkProbe& word);

  Channel& channel_;
  Terms terms_;
  double pps_;
  TokenBucket probes_;
  TokenBucket bytes_;
  TokenBucket traces_;
  Ticker openings_{500ms};
  HopTracer tracer_;
  std::vector<uint64_t> trace_tickets_;  // by port, of its last trace
  uint64_t opening_;
  std::optional<pb::ProbesSent> round_;
  Instant round_began_{};
  std::vector<std::optional<Path>> first_paths_;  // as the round began
  uint32_t next_first_ = 0;
  std::deque<Unanswered> unanswered_;
  uint64_t void_rounds_ = 0;
};

}  // namespace tallymesh::probe
