# The packet key includes the egress's boot

**The problem.** An egress ticks packets off in memory. After a restart it refused what was stamped before its boot, which is a guess from a clock:
with the clocks set back, or with an empty disk and a neighbour that called the mesh new, ten taped packets of ten [came twice](../bugs/fixed/replay-after-restart.md).

**The decision.** The key of a packet depends on its egress's boot id. That id already changes whenever a router may have forgotten packets: at a start, a restore and a
step of its clock. So no new number is drawn, and three rules go: the refusal of early stamps, its exception for a new mesh, and the ranges of closed runs that were kept against a step back.

## How the ingress learns of a new boot

One stream of 1,000 packets/s over four routers, whose egress is down for 1 s. Packets lost, and in brackets those that the egress called forged.
The first two rows are from the trials that led to this design, on a like map; the last is `AnEgressThatRestarts`.

| | 1 link | 12 | 12, back in turn | 28 | 28, back in turn |
|---|---|---|---|---|---|
| before, with no salt | 1,215 | | 1,495 | 1,175 | |
| the advertisement alone, and 4 s without traces | 1,215 | | 5,040 (40) | 1,645 | |
| **and a report that carries the boot** | 1,200 (0) | 1,195 (0) | 1,535 (0) | 1,195 (0) | 1,535 (0) |

A router with eight links or more holds its first advertisement back for up to 4 s, while its old one draws traffic. The report cuts that to a round trip: the egress refused 0, 1, 35, 1 and 35 packets.

An old report cannot take an ingress back to an earlier boot. It names a run, and every change of boot ends all runs to that egress.

## When a packet that does not open is traced

- *Not before one of its ingress has opened* was the proposal. But a router on the only way that alters every packet would then never be traced.
- *Not in the first 3 s of an ingress, unless a packet of its run has opened* was built first. It **failed** `APacketInventedForAnIngressThatSentNothing`: one invented packet in a silent router's name went free.
- **Chosen: always, as before.** The trace of a sound packet shows nothing, and the egress's budget of traces bounds what a restart costs. The 3 s decide only the counter, so that a plain restart shows no `forged` packets.

The report also mends a gap that nobody had listed: an altered *first* packet of a run drew no report at all.

## Cost

Nine bytes in an advertisement, and for each packet a comparison at either end. Not measured. Packets that were pending when their run ends get no fate, like those on a failed link.

The test bed's oracle needs the boot too. It takes it from what its attacker sees, in the map and in passing reports. So for up to 4 s after an egress with many links restarts, an attacker on
a route that no such report has crossed cannot tell whose packets it holds, and its harm to them is not recorded.

## Edited tests

| test | before | now |
|---|---|---|
| two of `ATapedPacket` | expected to fail | must pass, with the same check |
| `crypto_test.cc`, `attacker_test.cc`, `replay_test.cc`, `junk_control_test.cc`, `sketch.h`, `rogue.cc`, `chain.cc`, the `frame` fuzzer | sealed and opened packets | the same, for the egress's boot. No check changed |
| `test_dissector.py` | types 0x61 and 0x62 | 0x71 and 0x72 |

## A second reader

The list is whole, and each test is as strict as before. The two of `ATapedPacket` are stricter. Had the right boot not reached the tests that seal packets of their own, their packets would not open and some checks would hold for nothing;
but `IsDeliveredOnceThoughItsIngressHasMoreRunsThanAreReportedOn` takes it from the same place, and demands that all arrive.

On real routers, an egress with 12 links and one with 28 were killed for 1 s under UDP and TCP. The gaps towards it were 1.31 and 1.35 s. There was no verdict, nothing came twice or was called forged, and 3 and 9 packets were refused.

## Corner cases

Details that [the manual](../../docs/reference/protocol.md#reports) leaves out, as they stood at `010bce74`.

- **An ingress learns the boot id** from the egress's advertisement, or sooner from a report. A packet that does not open, of a run of which none has,
  draws a report that names it as forged and carries the boot id; one ingress gets at most one in 50 ms. The ingress heeds that only for a run that it has open.
  If it sealed for that boot, the packet was altered. Otherwise it ends all its runs to that egress, suspects nobody, and seals for the new boot.
  For 3 s after the first packet of an ingress in a boot, the egress counts such a packet as `maybe_replayed`, and not as `forged`. It traces either.
