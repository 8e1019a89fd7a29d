# Tally each route, and trace one packet

## The problem

The plan we started from was Fatih's protocol with bookkeeping in place of its threshold: both ends of every segment of
3 to k+2 routers exchange a signed summary each interval, and every router between adds a signed loss note. We costed
that on paper for Harrowgate before writing it, and three things were wrong.

- **Bytes.** With a Merkle proof, a signed statement is about 400 bytes. 72,000 segments, three or four statements each,
  over three links, every 2 s, is about 150 MB/s: 3.4% of the data, against a target of 0.5%.
- **Time.** Nothing can be said until an interval has closed and its last packet has expired: 3 s or more, and then the
  culprit is still one of four routers.
- **Soundness rested on clocks.** "I never got it" is safe to sign only once it can no longer arrive. Every deadline was
  one more way for two correct routers to disagree.

## Options

| | cost when nothing is wrong | first verdict | what it names | built |
|---|---|---|---|---|
| Segment summaries, threshold | full sets, every interval | an interval, plus | 3 to k+2 routers | yes: [baseline.md](baseline.md) |
| Segment summaries, keyed sums and notes | signatures, every interval | an interval, plus | 3 to k+2 routers | the tally only: [tallies.md](tallies.md) |
| Route tallies, then signed sums on demand | one small report a route | an interval, plus a round trip | a link | no |
| **Route tallies, then a trace of one packet** | one small report a route | 0.3 s, plus a round trip | a link or a router | yes |

The last one came from asking what the sums were for. Their only job is to show that some packet is unaccounted for.
If the ingress numbers its packets, the egress can simply say which, and one packet is all that an accusation needs.

## Why it won

- **Order replaces time.** Each statement holds the hash of the one before it. U signs "D gave me a receipt"; D signs
  afterwards, and logged the packet before that receipt left. So D cannot honestly deny it, whatever the clocks do. The
  whole argument for promise 1 is [one short file](../../src/core/control/ledger/statement.cc), and no timer appears in it.
- **k hardly matters.** However many routers in a row agree on a story, it ends at a link to a correct one.
- **Transit routers keep nothing for each route or segment**, only a log of a few seconds.
- **No signatures in the normal case.** Reports carry 8-byte tags, because they only decide whether to ask.

In the first simulation of `one-customer.yaml` the harm ended after 0.53 s, every router had excluded the link after
0.56 s, and the attacker was convicted after 1.6 s.

## What it costs

- Only traffic between a correct ingress and a correct egress is watched. A faulty end could already harm its own
  customers unseen; now it can also keep quiet about a transit router that harms them.
- An attacker can refuse to answer a trace, and then there is no contradiction. Its neighbours call its links `lossy`,
  and the victim is moved just as fast, but nobody is convicted. Segment summaries had the same hole.
- The log costs 16 bytes a packet for about 8 s.
- The sketch that was to tell the operator who was hit is not needed: the report already names every packet.

## Wrong guesses

- We thought an egress would notice any loss. It cannot see the last packet of a run go missing, which on thin routes
  under congestion happens all the time. The ingress now sends an empty *marker* packet before it concludes anything.
- Markers first jumped the queue like other control traffic. They overtook the packets that they were asking about, and
  made gaps that were not there.
- A router whose queue still held the packet answered "busy". An attacker that delayed packets by just the right time
  made its correct neighbour do that again and again, until it was called `lossy` (`busy-because-held-up-upstream.yaml`
  in the regressions). It now lets the packet settle first.
- The log kept one watermark for "I have forgotten everything before". A router that booted an hour ahead was then blind
  for an hour. It now remembers exactly which seconds it lacks.

## Corner cases

Details that [the manual](../../docs/reference/protocol.md#traces) leaves out, as they stood at `010bce74`.

An ingress begins eight traces a second, and four on one route. A *lone* loss is one whose neighbours in the run have arrived, and that no queue owns up to. A dropper
causes many, and a stall or a late report hardly any. So the route that has waited longest goes first, but each lone loss counts as a second of waiting, up to 16.

A router does a bounded amount of work for each asker, and beyond that answers `busy`. The work is not also counted
against the link that the question comes by, which may be relaying for any number of correct askers. The bound has
room for all of a correct asker's recent questions at once, since a router on the way can save them up.
`SURPLUS` questions toward one neighbour also share one such bound, whoever asks: one ingress can make every egress ask.
An egress can likewise call packets missing to every ingress. So each trace which finds that its packet was sent on the last link doubles the asker's pause between `MISSING` questions for that egress, from 0.25 s to 4 s. Lone losses have a pause of their own. A contradiction ends the pause, and so do 30 s without a question.
