// What a router does about a neighbour that floods it, or whose records come too often or too late. Only the first
// 2f + 1 of the offender's neighbours act. They include enough correct ones, and more would only add to the flood.
#pragma once

#include "control/audit/penalty.h"
#include "control/context.h"
#include "control/sync/ledger_sync.h"

namespace tallymesh {

class FloodWatch {
 public:
  FloodWatch(control::Context& context, verdict::LedgerSync& sync, audit::Penalty& penalty)
      : context_(context), sync_(sync), penalty_(penalty) {}

  void on_flood(RouterId neighbor) {
    if (is_our_turn_at(neighbor)) declare(neighbor, audit::Offence::kFlooding);
  }

  // Once it is on disk.
  void on_record(const verdict::Record& record) {
    using Fault = verdict::LedgerSync::Fault;
    const RouterId author = record.author();
    const Fault fault = sync_.fault_shown_by(record);
    if (fault == Fault::kNone || context_.links.overload().has(link::kLagging) || !is_our_turn_at(author)) return;
    if (fault == Fault::kTooOften) declare(author, audit::Offence::kTooManyVerdicts);
    if (!sync_.distrusts(author)) context_.ledger.complain({author});
  }

 private:
  bool is_our_turn_at(RouterId neighbor) const {
    const auto is_before_us = [&](const routing::Edge& edge) { return edge.to < context_.self.id() && edge.up; };
    const size_t before_us = std::ranges::count_if(context_.topology.node(neighbor).edges, is_before_us);
    return before_us <= 2 * context_.ledger.f();
  }

  // A flood may itself be why this router lags.
  void declare(RouterId neighbor, audit::Offence offence) {
    penalty_.report({context_.self.id(), neighbor}, offence, context_.clock.now(), audit::Shown::kByLasting);
  }

  control::Context& context_;
  verdict::LedgerSync& sync_;
  audit::Penalty& penalty_;
};

}  // namespace tallymesh
