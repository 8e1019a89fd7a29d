// All that a packet is logged and counted in.
#pragma once

#include "boundary/counts.h"
#include "dataplane/count/guaranteed_rates.h"
#include "dataplane/count/loss_notes.h"
#include "dataplane/count/overflows.h"
#include "dataplane/count/packet_log.h"
#include "dataplane/count/received_runs.h"
#include "dataplane/count/sent_runs.h"

namespace tallymesh::count {

struct Tallies final : boundary::Counts {
  Tallies(Context& context, Observer& observer, DamageListener& listener)
      : context(context), ingress(context, observer, listener) {}
  Tallies(const Tallies&) = delete;

  boundary::LookupResult look_up(const boundary::Lookup& lookup) override;
  Segments& segments() override { return segment_counters; }
  Packets overflow_of(const Route& segment, Span span) const override { return overflows.of(segment, span); }
  uint64_t total_overflow() const override { return overflows.total(); }
  bool kept_guarantees(const Route& segment, Instant since) const override { return guarantees.held(segment, since); }
  const wire::PairKey* key_for(RouterId router) override { return context.keys.key_for(router); }
  std::set<RouterId> egresses() const override;

  void execute(const boundary::SetKey& command) override { context.keys.execute(command); }
  void set_input_limit(RouterId router, uint64_t bps) override { guarantees.set_input_limit(router, bps); }
  // The runs are polled by the forwarder, which sends their probes and reports.
  void poll() override;
  void review() override { guarantees.poll(); }
  void forget() override;

  Context& context;
  PacketLog log{context.clock, context.secret, context.trace_age() + limits::kLogSlack};
  SentRuns ingress;
  ReceivedRuns egress{context};
  LossNotes notes{context};
  SegmentCounters segment_counters{context};
  Overflows overflows{context, segment_counters};
  GuaranteedRates guarantees{context.clock, context.table.map, context.self.certificate};
};

}  // namespace tallymesh::count
