// Which missing packet an ingress traces next.
//
// Traces are few, and where CPU is short or routes are long, nearly every route seems to have lost packets: its report
// is late, or a stalled router has let a whole spell of them expire. A dropper that hides takes single packets. So
// those go first, and have a budget of their own. The others are only delayed, so no route can keep another from its
// turn.
#pragma once

#include <map>

#include "boundary/outcomes.h"
#include "control/audit/copy_tester.h"
#include "control/audit/tracer.h"
#include "control/context.h"

namespace tallymesh::audit {

class TraceQueue {
 public:
  struct Question {
    const Route& route;
    const count::Damage& damage;
    Bytes header;
    std::optional<Duration> waited;  // since a loss was reported, unless a report is only overdue
  };
  using OnQuestion = std::function<void(const Question&)>;

  TraceQueue(control::Context& context, Tracer& tracer, const CopyTester& copy_tester, OnQuestion on_question)
      : context_(context), tracer_(tracer), copy_tester_(copy_tester), on_question_(std::move(on_question)) {}

  // It is traced at once, if nothing else is waiting.
  void add(const Route& route, const count::Damage& damage);
  void poll();

 private:
  struct Entry {
    std::optional<count::Damage> damage;  // the most telling since the route's last trace
    Instant since{};
    std::optional<Instant> reported;
    int lone_losses = 0;
    Instant next_trace{};
  };

  Instant stamped(const count::Damage& damage) const;
  bool is_stale(const count::Damage& damage) const;
  bool is_rationed(const Route& route, const count::Damage& damage) const;
  bool is_due(const Route& route, const Entry& entry) const;
  void serve();
  void trace(const Route& route, Entry& entry);

  control::Context& context_;
  Tracer& tracer_;
  const CopyTester& copy_tester_;
  OnQuestion on_question_;
  std::map<Route, Entry> routes_;
  Instant next_sweep_{};
  std::array<Instant, 3> next_rationed_{};  // by the number of lone losses
  TokenBucket budget_{limits::kTracesPerSecond, 2 * limits::kTracesPerSecond};
};

}  // namespace tallymesh::audit
