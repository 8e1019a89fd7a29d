# Reporting a gap at once

In the first version an egress waited 0.3 s before it called a gap a loss, since repair reordered. That was most of the time
to bypass an attacker. It also had to remember gaps, and an attacker that swapped packets filled that table and then dropped 5%
unseen. Reordering and delay under half a second were never noticed at all. With [links that keep order](order.md), a gap is certain.

## What changed

- A gap is reported during the call that finds it, and the ingress traces during the call that reads the report.
- The list of gaps is sent off when it has 32. What the egress remembers beyond that is one bit for each number, which only decides whether a
  late packet is delivered.
- One packet out of order moves the traffic. So does delay that lasts.
- A run of under 32 packets is owed no report.

Seconds from the first harmful packet to the last, in the simulator, for the file's seed and three others. Harm is recorded in
steps of 0.1 s, and rounded up.

| | first version, worst of 21 | now | excluded everywhere |
|---|---|---|---|
| first-drop | 0.50 | 0.1 to 0.2 | 0.08 to 0.11 |
| one-customer | 0.78 | 0 to 0.2 | 0.12 to 0.18 |
| cascade | 1.6 | **0.3 to 0.53** | 0.23 to 0.30 |
| out-of-order, the held stream (three seeds) | never | 0.1 to 0.2 | 0.11 |

Cascade misses the aim of 0.2 s. Its attacker harms everyone's traffic, so the harm ends only when the last ingress has heard.
In one run the first accusation was stored after 0.155 s, the conviction after 0.205 s, and the last router had it after 0.365 s. The farthest router
is 96 ms of fibre from the attacker, so the news and that router's last packets need 0.19 s between them, however fast the detection.

Reports and hellos on Harrowgate at rest, at a tenth of its rate, fell from 1.33% of the data to 0.60%.

## Options that lost

These were decided on paper.

- **Dropping a packet that comes out of order.** The egress would need no memory at all. But on the only path, an attacker could then turn a
  short delay, which no verdict follows, into any amount of loss.
- **Moving at the first gap that no note explains,** without waiting for the trace. It would save one round trip. But a liar can fill a correct
  router's table of notes, and could then drive other people's traffic off that router, perhaps onto itself. The trace reads the log instead.
- **No timer at all.** A TCP flow that is swallowed whole sends a few packets and then backs off, and would wait for summaries. So an
  ingress spends two markers a second on its thin runs. That finds such a flow in seconds on a quiet router, and does not grow with the mesh.
- **Calling each slow packet harm.** One repair on a long link holds up everything behind it for a round trip. So the egress adds up time, and
  measures against the run's own quickest packet, which cancels the clocks' difference.

## What we got wrong

We deleted the ingress's own memory of failing links, as `unstable` seemed to replace it. An attacker that resets a link after
each strike then kept its victim for up to 7.7 s, one link after another. The rule came back in a smaller form: a router whose links fail twice under one
egress's packets, further apart than one crash explains, is a suspect.

Our first measure of delay let a run's quickest age grow by 1 ms a second, and called any age over 0.5 s slow. No test failed. But in 60 random runs
without attackers it moved traffic 223 times, nearly all where clocks began 200 ms off and were being slewed together. It now allows for slewing, and moves it 23 times, in three runs with lossy, jittery or slow wires.

Copies went through the suspects once anything on a route was excluded, with blame or without. In `calm-after-storm.yaml`, which has no attacker, false `lossy`
verdicts from another fault set them off everywhere, and copies came to 54 to 98% of the data. Now only blame does: in the same runs they came to 6 or 7%.

## What remains

- Delay is noticed only from 150 ms, and from 310 ms on a link that says it is busy. A route that is slow from its first packet has nothing to be compared
  with, and is left only at 0.75 s. So is one whose delay grows by under 10 ms a second.
- A packet that is held back is counted as dropped in `tally explain`, even if it arrives later.

## Corner cases

Details that [the manual](../../docs/reference/policy.md#delay) leaves out, as they stood at `010bce74`.

A marker is numbered, traced and counted in summaries like any packet. A run with fewer than 32 packets waiting is owed no report, as summaries cover it. Twice a second the ingress sends a marker
on the one such run that has most packets waiting, and a new run of protected packets gets one after a second. A packet counts as arrived only when a report says so.
If a marker draws no report in 1.5 s, or a report is skipped, the packets count as missing.
The ingress refuses a run's reports while they have covered its waiting packets more than four times over.

Two kinds of harm lose nothing, and the report names both. A packet that fills a gap is delivered, and is *reordered*. A packet is
*slow* if its age is over 0.75 s, or 150 ms over that of the run's quickest packet. That quickest age is taken to grow by 10 ms a second,
since clocks are slewed. A new run starts from the quickest age of its ingress's other runs, unless one of its links has come up since that was seen. It is
allowed 150 ms more for a longer route, except just after one of those runs was held up. The egress adds up the time for which a run is slow, and takes off a twentieth of the time for which it is not. When the sum
reaches 1 s it reports the delay. The ingress allows 160 ms more for each link that notes a load or a drop. Either kind of harm moves the
traffic, and gives no verdict.

A forgery is reported at once, by its number, even if the run has not reached that. The ingress then counts its packet as altered, or as invented if the real one comes after all. One whose number is none of a pending packet's is a `stray`.
The ingress charges that to a customer only if the run has had no other. Else it copies all customers' packets, each at its own length.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `policy.md`, "Settling packets":**

- It believes a loss note if the next router confirms that the link carried half its capacity in the 80 ms after each such packet.
- When a report is 0.5 s overdue, it sends a route probe and traces a packet. If the probe draws no report in 1.5 s, the packets count as missing.
- A run with under 32 packets waiting is owed no report. Twice a second the ingress probes the one with the most.
- It begins up to eight traces a second, and four on one route. Routes with *lone* losses, whose neighbours in the run arrived, go first: a dropper causes many of those, and a stall hardly any.
- If traces keep finding that packets did reach an egress, the pause between them doubles, from 0.25 s to 4 s. So a lying egress cannot keep the mesh busy.
