// The parts of the audit, joined. The tracer and what follows it wake only when a worker's tally does not balance.
#pragma once

#include "control/audit/drain_watch.h"
#include "control/audit/exchange.h"
#include "control/audit/holdoff.h"
#include "control/audit/investigation.h"
#include "control/audit/link_watch.h"
#include "control/audit/probation_store.h"
#include "control/key_exchange.h"

namespace tallymesh::audit {

struct Auditor {
  Auditor(control::Context shared, routing::RouteTable& table, Investigation::Listener& listener)
      : context(std::move(shared)),
        exchange(context, admissions, backlogs, stalls, penalty),
        tracer(context, penalty, [this](auto&&... trouble) { investigation.on_trouble(trouble...); }),
        copy_tester(context, table),
        investigation(context, table, tracer, listener, copy_tester) {
    tracer.set_on_loss([this](auto&&... loss) { investigation.on_loss_found(loss...); });
    tracer.set_on_silence([this](std::span<const RouterId> rest) { exchange.watchlist().on_silence(rest); });
    context.ledger.set_annotate([this](verdict::Declaration& declaration) { annotate(declaration); });
  }
  Auditor(const Auditor&) = delete;

  // With a new boot id: what was counted before says nothing about the times to come.
  void forget() {
    if (admissions.knows_of_overflow()) admissions.suppose_overflow();
    context.counts->forget();
    stalls.clear();
    link_watch.forget();
  }

  // With its pardon: what its dead key did is no reason to shun the new one.
  void forgive(RouterId router) {
    exchange.forgive(router);
    link_watch.forgive(router);
    penalty.forgive(router);
    probations.forgive(router);
  }

  void poll() {
    key_exchange.poll();
    context.counts.tell(&boundary::Counts::poll);
    admissions.poll();
    exchange.poll();
    link_watch.charge_failures();
    holdoff.poll(penalty);
    drains.poll();
    tracer.poll();
    investigation.poll();
    copy_tester.poll();
  }

  // Once a second.
  void review(uint64_t socket_drops) {
    context.counts.tell(&boundary::Counts::review);
    link_watch.judge_wires(socket_drops, context.topology, context.ledger);
    if (link_watch.was_cut_off(context.topology)) context.ledger.on_cut_off();
    if (!context.links.caught_up()) return;
    probations.review();
    context.ledger.declare_again();
    investigation.resume();
    investigation.retry_lossy_routes();
  }

  // One that is signed anew after its probation has ended must still name one, or it would be given another.
  void annotate(verdict::Declaration& declaration) const {
    const Duration left = penalty.probation_of(declaration.segment).until - context.clock.now();
    if (left > 0s || declaration.probation > 0s) declaration.probation = std::max<Duration>(left, 1s);
    const auto overdrawn = penalty.only_overdrawn_since(declaration.segment);
    if (overdrawn && left > 0s)
      declaration.spared = bystanders_in(context.topology, declaration.segment, *overdrawn - limits::kPenaltyHalfLife);
    // A short cut shows only on a busy link, so this router cannot tell whether it was itself cut off.
    if (declaration.verdict == verdict::Verdict::kUnstable && declaration.segment.size() == 2 &&
        penalty.is_unstable_for_cuts(declaration.segment))
      declaration.spared = 0b10;
  }

  control::Context context;
  control::KeyExchange key_exchange{context};
  Holdoff holdoff{context.clock, context.random, context.topology, context.ledger};
  Penalty penalty{context.clock, context.links.overload(), context.self.id(),
                  [this](auto&&... verdict) { holdoff.declare(verdict...); }};
  ProbationStore probations{context.self, context.clock, context.ledger, penalty};
  LinkWatch link_watch{context.clock, context.links, context.self.id(), penalty};
  DrainWatch drains{context.clock, context.links, context.topology, context.self.id()};
  Admissions admissions{context};
  Backlogs backlogs{context};
  Stalls stalls{context.clock};
  Exchange exchange;
  Tracer tracer;
  CopyTester copy_tester;
  Investigation investigation;
};

}  // namespace tallymesh::audit
