# Segment summaries

## The problem

The first version had route tallies and traces, and no summaries. When a trace ended in an excuse, a router could exclude only
its own link, and had to guess from timing whether its neighbour was an accomplice. Both sides of that guess were beaten: one
router had 160 sound links of Harrowgate called `lossy`, and others dropped for good with no verdict. An ingress that kept quiet
hid any dropper. Now the two ends of every segment [compare signed counts](../../docs/reference/protocol.md#segment-summaries), and the guess is deleted.

## Choices

**What makes two summaries comparable.** The first plan named both ends' boot ids, and made an end blind for 5 s after a
boot. On paper that failed twice. Ends that are not neighbours do not know each other's boot id. And a router that comes back
with its clock 15 s behind lives through the same interval again, and signs zeros for it: only a bound on skew rules that out.
Instead the opening travels through its own segment, each router on the way vouches for its own sessions by its own clock, and
the answer holds the opening's hash. That needs no bound on anything. The Spin model then showed that one of the guards that I
thought necessary is not: the upstream end's check of its own session follows from its neighbour's. The other nine each
have a counterexample. Three routers and two packets, and four routers and one, are searched in full. Four and two was not finished: 35 million states, and too deep.

**One signature for each summary, not a Merkle root for each interval.** By arithmetic, not built. A router of Harrowgate signs 10 to 30 summaries
a second on average, so a proof would be 6 to 8 hashes: 100 bytes or more on a summary of 150, and an answer would wait for the next root.
A root would save 20 µs for each. The dearer half, 57 µs to verify, is saved anyway: an 8-byte tag under the ends' key is checked, and the signature only before an accusation.

**Counting before the queue, not after it.** After it, an end's own overflow would spoil no share. But a packet that waits through a
pause could leave after its interval was signed, and to subtract a dropped one is a second place where a slip blames
somebody. The end's own drops are a note instead.

**Notes are not signed, and the upstream end alone judges loss.** The only segment that must catch a row of attackers is the one whose
inner routers are all faulty, and they could sign anything. So the far end's word on the last link is all that counts.
For the same reason there is no note of expiry or refusal. The upstream end counts the packets that *may* be refused. The first plan,
to excuse refusals for 10 s after any accusation, would have let an accomplice buy a free interval with each accusation of itself.

**Shares of 3/4, 3/16, 3/64, summed up to 64 packets.** A fixed quarter of the packets is one hash for each packet forwarded, and large shares are never
intact amid 1% loss. With the cap a busy segment hashes a few hundred packets in an interval. Summing the first share too, for thin
segments, was tried first: SipHash was 7.7% of the simulator's time, and 4.4% without. Both include the route filter's.

**A link failure is charged to the segment up to that link.** Charged to whole segments, one failure each of two different links
would make every segment that crosses both `unstable`.

## What it costs

[The figures](../runs/earlier-results/summaries-cost.md). The aim was 0.1% of the data, 0.2% after five convictions, and 5% of the CPU.
Only the first is met, and only without congestion. A segment costs about 900 bytes in 20 s however thin it is, and the aim assumed the 40,000
segments of the shortest routes. With 1% congestion, steering moves thin buckets onto routes of their own and makes five times as many.
I first blamed steering's probes, and left markers out of the count: 280,000 segments became 263,000.

In the congested run 10% of the simulator's samples are in counting, nearly all in the two functions that look segments up. With
their part of the hashes and signatures, which is an estimate, summaries take about 16%. Not tried:

- no signature until the counts disagree. That halves the bytes, but the summaries would no longer be signed;
- comparing a thin segment only by chance, or less often than every 20 s. Either breaks promise 2 for it;
- looking up a datagram's packets together, with prefetching. That is the likeliest gain in CPU.

## What deleting the guess gave away

[Summaries alone](../runs/earlier-results/summaries.md) take three strikes, so an attacker that makes excuses is excluded after 17 to 28 s, or up to 35 s if
it is silent. The first version took under 15 s. Its victims still leave as fast as before. Two things got worse than that, and were mended in part:

- Two routers that drop 2% of *all* transit with the excuse `wire` lost one segment at a time, and harmed thin flows for 60 s. Now an ingress
  avoids for every egress a router that it suspects itself and that lies inside a `lossy` segment: under 30 s.
- A router that a liar has lured to a false time was freed by a verdict on its link, by second 18 of the test. With summaries alone it was
  second 44. A strike for a neighbour that denies the time of a packet makes it 24. The clock vote now leaves such a neighbour out at the
  first denial, which gives it no power that taking its links down would not: second 14, and 21 for a site of three, from 32.
- Under `silence` the same two droppers harmed for 37.7 s, since thin segments saved up four intervals before their first strike. A segment
  with a router that is in an accusation no longer saves up: 27.5 s. Steering harder away from the ends of an accused link was tried first. It
  halved the loss, but left 34.5 to 37.7 s: an ingress that seldom passes the attacker has no suspicion to act on.

Four bugs are planted in the new code, and the fuzzer finds each: see `tests/sim/planted`.

## What random runs found next

| what went wrong | the rule that was broken | mended by |
|---|---|---|
| A router that stalled for about 1 s at a time had the segments that end at it called `lossy` | a segment answers only for what happens inside it | the downstream end counts a packet that may have expired in its own socket. To answer `blind` after any lag would also have hidden alteration |
| Packets expired after four full queues, and the segment was `lossy` | every loss to a correct queue has a note | an inner router notes the old packets that it queues for a busy link. The note is believed only where an overflow would be, so a liar gains nothing |
| A router called a link `unstable` as it closed it to step its clock | the penalty is for what the link did | those closings are not counted |
| A router stepped 30 s back and kept a request that the next one refused as from the future | no router admits what a later one refuses | a step ends its reservations |
| Misrouting under the cover of congestion went on for a minute | an end flags what it saw itself | a packet that comes over a link which is not on its route is a strike |
| A victim left a delay of 400 ms for a route through the same router, and stayed | a new route is no new clock | a new run is measured against its ingress's other runs |

For the last, allowing every new route 150 ms for its length was not enough: with the 160 ms for a link that claims to be busy, it hid the
delay. So a run that follows one that was held up gets no such allowance. Not counting the failure that a pardon causes was tried and removed: the ends of segments count it anyway.

On the same 6,000 runs with attackers, failures other than starving streams fell from 16 to 12; in 2,400 without, they rose from 0 to 2. One of those
is the step above. Links have since been made thinner, and its kept scenario no longer meets the moment.

## What is left

- In 2,000 random runs without an attacker (1,042 router-hours) nobody was blamed, but three called a sound segment `lossy`. In two, reserved
  packets were lost after a pardon. Before a pardoned ingress's requests were forgotten, that was the usual cause, in about one run in a hundred. In the third, unreserved packets went
  missing on links that were half reserved and dropping half of all packets. Probably they expired in those queues, which is now noted.
- A router that has just booted may not know a rival's ingress, and rejects the grant. Its neighbour cites that rival only by name for the next 30 s, so
  it misses every cut, reserved packets are refused, and sound segments become `lossy` (seed 5700559 without attackers, at 2b4ad5a). Asking again, and
  answering a repeated request in full, mended that run. But 19 kept scenarios then failed in place of 15, so it was left out. A guess: a rival
  with a replaced key is asked about each second in vain.
- A route that is delayed from its first packet, with no quicker one to compare, is not left.
- An accomplice that sends nearly expired packets through a segment buys as many free drops there.
- A segment whose ingress fills a router's table of overflows is excused for that interval.
- `excuses.yaml` held for 3 of 10 seeds. In the others a victim left in time, but then got under half of its packets through for 4 to 6 s, where 3 are
  allowed. No sound segment was excluded.
