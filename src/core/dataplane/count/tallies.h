// All that a packet is logged and counted in.
#pragma once

#include "dataplane/count/guaranteed_rates.h"
#include "dataplane/count/loss_notes.h"
#include "dataplane/count/overflows.h"
#include "dataplane/count/packet_log.h"
#include "dataplane/count/received_runs.h"
#include "dataplane/count/sent_runs.h"

namespace tallymesh::count {

struct Tallies {
  PacketLog& log;
  SentRuns& ingress;
  ReceivedRuns& egress;
  LossNotes& notes;
  SegmentCounters& segment_counters;
  Overflows& overflows;
  GuaranteedRates& guarantees;
};

}  // namespace tallymesh::count
