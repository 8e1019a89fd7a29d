// Which missing packet an ingress traces next.
//
// Traces are few, and where CPU is short or routes are long, nearly every route seems to have lost packets: its report
// is late, or a stalled router has let a whole spell of them expire. A dropper that hides takes single packets. So
// those go first, and have a ration of their own. The others are only delayed, so no route can keep another from its
// turn.
#pragma once

#include <map>

#include "audit/examiner.h"
#include "audit/tracer.h"
#include "tally/ingress_tallies.h"

namespace tallymesh::audit {

class TraceQueue {
 public:
  struct Question {
    const Route& route;
    const tally::Damage& damage;
    Bytes stamp;
    std::optional<Duration> waited;  // since a loss was reported, unless a report is only overdue
  };
  using OnQuestion = std::function<void(const Question&)>;

  TraceQueue(tally::Context& context, Tracer& tracer, const Examiner& examiner, OnQuestion on_question)
      : context_(context), tracer_(tracer), examiner_(examiner), on_question_(std::move(on_question)) {}

  // It is traced at once, if nothing else is waiting.
  void add(const Route& route, const tally::Damage& damage);
  void poll();

 private:
  struct Entry {
    std::optional<tally::Damage> damage;  // the most telling since the route's last trace
    Instant since{};
    std::optional<Instant> reported;
    int lone_losses = 0;
    Instant next_trace{};
  };

  Instant stamped(const tally::Damage& damage) const;
  bool is_stale(const tally::Damage& damage) const;
  bool is_rationed(const Route& route, const tally::Damage& damage) const;
  bool is_due(const Route& route, const Entry& entry) const;
  void serve();
  void trace(const Route& route, Entry& entry);

  tally::Context& context_;
  Tracer& tracer_;
  const Examiner& examiner_;
  OnQuestion on_question_;
  std::map<Route, Entry> routes_;
  Instant next_sweep_{};
  std::array<Instant, 3> next_rationed_{};  // by the number of lone losses
  Budget budget_{limits::kTracesPerSecond, 2 * limits::kTracesPerSecond};
};

}  // namespace tallymesh::audit
