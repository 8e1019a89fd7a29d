# Back-pressure

"A flood of any packet size gives no verdict on a sound router" held for an egress, which drops for its host. We had guessed that it held in transit too, since
no test had an ingress that was faster than a transit router. Three sources round one relay are: its socket overflowed, and
[its sound links became `unstable` or `lossy`](../bugs/fixed/sudden-flood.md). The programs from before the threads fail in the same way.

## The options

| option | result |
|---|---|
| let the pace learn from a neighbour that lags, if it also loses datagrams | Built, in ten lines. Three of five floods still gave a verdict, and one link sank to 7,000 packets/s, as a pace goes by what arrived in its worst round. It does nothing for a certified link. These runs also had a bug in long receipts: see [threads](threads.md#what-we-got-wrong) |
| drop at the full router, with loss notes | Argued. A packet must be authenticated and logged before it can be noted, which is half of its cost |
| a window of bytes without a receipt | Argued. One that fits the neighbour's socket is too small for a long link. If it grows with the rate, traffic that is rerouted to an idle link is dropped meanwhile, and no full link excuses that |
| **the full router names a rate** | Kept |

The last needs no new rule of the audit. The link is simply slower for a while: fair queues, floors, loss notes and `congested` work as on any full link, and the asker's meter
vouches for the overflow at the rate that it named. We guessed that a liar gains nothing, as it could refuse the datagrams, but [that would get it a verdict, and this did not](../bugs/fixed/false-slow-down.md). All policy is in the daemon, so no simulation changes, and a router that batches never asks.

One rate serves for all links, so it is max-min fair, and a quiet link feels nothing. The rate follows from what the router reads while it is flat out, and not from the last rate.
So a neighbour that ignores it cannot talk it down for the others, beyond the deeper cut for a deep backlog. That cut was added on a wrong guess at a failing test, and its gain was not measured.

## Measured

One run each, on seven cores of a machine that others kept full.

| | without | with |
|---|---|---|
| a row of four, whose third router is slowed by 500 or 300 firewall rules, for 25 or 28 s | its link failed 6 times; both links `unstable` | no failure and no repair; its neighbour is `congested`. The same on measured links |
| three sources flood a relay with 64 bytes, certified links: million packets/s | 1.5, with 14 link failures in 18 s | 2.2, with none in 8 s |
| the same with 1,400 bytes | 0.29, with 3 | 0.44, with none |

The relay was only 57% busy in those last runs, in part because it shared its core. How near to its best rate a quiet router stays was not measured.

## Who answers for the loss

At first the neighbour did: it was called `congested`, and its segments `lossy` if the rate was [below their floors](../bugs/fixed/floors-beyond-the-processor.md).

| option | result |
|---|---|
| the neighbour logs the wish, and names the asker in its own admission | Argued. The correct router is still the one that is shunned |
| the neighbour heeds a wish only within a ration | Argued. A real flood outlasts any ration |
| the asker admits whenever a link runs at the rate that it named | Argued. The backlog after a pause looks like that, so a pause that costs nothing would give a verdict |
| **the neighbour passes the objection on, and admits nothing itself** | Kept. Normal loss and one burst are the ration, as for any overflow. No new rule enforces it: a plea that nobody declares was always a debit |
| the admission voids the floors of the links to its author | Argued. A dropper could flood its successor once in five minutes, and be rid of its floors |
| **floors follow a limit in the admission** | Kept. A correct router's limit follows from what it reads, so a small victim keeps its floor, and a test shows its dropper `lossy` |

**The price.** A liar can thin the links to itself to 1 Mbit/s, and is then `congested`, where a stream within its floor used to get it `lossy`. It cannot choose which packets go. Two in a row can, but an accomplice could always use a floor up.
Each new limit also suspends those floors for up to 15 s, and a liar can keep them suspended by the date that it gives. That gains it little over naming 1 Mbit/s.

## A sudden flood

A router that spends 1 ms on each packet has 7 s of work in its socket before any wish can arrive. So if what waits would take over 300 ms at the rate at which it reads, it drops the heavy links' large datagrams unread, and says so.
The sender gives up all that has no receipt, as overflow, and has the asker admit. That is rationed, since it would otherwise let a liar choose which datagrams to lose. The age of a backlog alone would not do as the sign: after a pause it is old, but soon worked off.

Such a router also empties its socket in every turn, as its time goes into sending. So the limit now rises only after a turn of under 30 ms. The gain of that by itself was not measured.

Our first build did not count the discards as the socket's own drops. The router took the gaps for a bad wire, and called its link `lossy` after 10 s.
The second failed two runs of two on half a core: it sent no receipt while it sent on 256 KB, which took longer than the dead time. That portion now starts at one read, and grows only while sending it is quick.
That still failed three runs of six on about a quarter of a core. What left the sender before it had the word was held behind the gap, and then released at once. So for 600 ms the link now holds nothing behind a gap.

With that it passed 9 runs of 10 on a quarter to a half of a core, and in the other a segment became `lossy`. The limit overshoots: after a deep cut its gentle rises end far below the router's rate, and the large ones then pass that two or three times over.
So one long flood had it discard about every 1.2 s, far beyond the ration. To rise gently near the measured rate left 0 to 22 datagrams abandoned in a run, against 0 to 1,311.
But two runs of four then lost the link in the flood's first second, perhaps as the limit is back up before the first gap has closed. It came into use with what follows.

## Flood after flood

We logged every change of the limit, and every long turn, in the rows of [repeated-floods](../bugs/open/repeated-floods.md). Each slow router had about a third of a core, and carried 2 to 4 Mbit/s.
The changes add up from top to bottom. A row is harmed if it lost a link or had a verdict other than `congested`.

| | what the log showed before it | rows harmed by seven floods | by one |
|---|---|---|---|
| as it was | | 3 of 3, with 5,000 to 10,000 datagrams abandoned | |
| 1. the portion does not grow during a discard; gentle rises near the rate; after a discard only use raises the limit | discarding is quick, so the portion grew to 256 KB, and the next flood silenced the router for 0.8 s. That is the likely reason why the gentle rises had lost links | 3 of 3, with 100 to 1,100 | |
| 2. those rises are 500 ms apart | the small packets going the other way are cheap, and took the limit to four times the rate | 2 of 3 | |
| 3. discard from 600 ms of work, not 300 | backlogs that a deep cut would have cleared used up the ration | 0 of 3 | 2 of 24 |
| 4. a discard goes by the mean of both samples, and holds its cut for 600 ms; repairs wait for the limit | a sample with a part of a train and no sending gave seven times the rate. Unshaped repairs filled the socket again, and what waited behind the gap was released at once | 3 of 12 | 1 of 48 |
| 5. each cut renews the wariness | every failure came just after it had ended | 2 of 12 | |
| 6. only a discarded neighbour's repairs wait | a guess at those two, which both came from the quiet side | 1 of 9 | |
| 7. a full socket has all neighbours write off; the portion starts small after ease | the quiet neighbour gave up 98 datagrams that the full socket had dropped; the portion had grown on small packets | 1 of 6 | 1 of 24 on a quarter of a core, with traffic the other way; 2 of 16 before |

**Our wrong guess** was that the overshoot was the whole cause. To keep every limit for a minute was not tried: a fast router's socket holds too little work to need one, and a stall would throttle it.

## What is left

- A router that gets a sixth of a core takes its stalls for a low rate, and has asked for as little as 1 Mbit/s.
- Discards beyond the ration are left to repair. They can fail a very slow router's link, or get a segment called `lossy`.
- Nothing is sent to one neighbour while a train leaves for another. On a quarter of a core that can outlast the dead time.

## Edited tests

The first test written for this slowed its router to 1,000 packets/s, and offered 40,000 at once. It failed with the fix, and stays as it was, as the test of sudden-flood.

`test_a_transit_router_that_is_sent_more_than_it_can_carry_slows_its_neighbour_down` has a router some 30 times as fast. It has a case with certified links and one with measured ones.
Both demand what they first did, but now run alone. The certified case failed in nearly every run until the slowed queue had a bound for protected packets, and has passed six of six since.
Meanwhile it was an expected failure for a few minutes, with 3,000 rules. With the bound, that had no verdict in three runs of 125 s.
The measured case may have been one of two failures at a load of 100 whose records were lost, and it passed in all eight runs after that.

The two tests of `slow_down_test.cc` that were expected to fail keep their workloads. Both now demand that `congested:q` is the only verdict, which implies what they asked before. The test of sudden-flood has only lost its mark.

**A second reader** found that the expected failure had been no strict replacement, and that both cases now have their first workload and demands. Since they run alone, no test shows back-pressure on a crowded machine.

**A second reader** found the workloads of the three tests that lost their marks unchanged, and their checks as strict or stricter. Under [repeated floods](../bugs/open/repeated-floods.md) the link can fail well before the fourth.

**The test of sudden-flood now counts.** It failed one run in ten, so without its mark it would have passed by luck. It runs the same flood on eight rows, alone, against that recorded rate, and none may show blame.
So few runs allow seven of eight to fail: that is far less strict than two runs that must hold, and shows only a return to the old state, in which every run failed. The test of repeated floods has four rows, of which any may show the bug.

**A second reader** found that the counting test is no strict replacement. It passes with seven of eight rows harmed, so even if one kind of link always fails, where its parent allowed none. It demands more than the expected failure at 010bce74 did.
The test of repeated floods keeps its workload and forbids blame on four rows, but its bug need now show on only one of them.

**So the counting was undone,** and the test of sudden-flood again demands that both of its cases hold. Twelve at a time, beside a large simulation, 46 of 48 did. Two certified cases lost a link in the same moment, which was not traced.
That is rarer [now](#flood-after-flood).

**The test of repeated floods** has lost its mark, and keeps its workload and its demand. But it now runs alone, as one row in six is still harmed on a third of a core. A new test has the crowded case, and is expected to fail.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `policy.md`, "Dropping load":**

| role | when | it |
|---|---|---|
| ingress | its gaps between polls reach 45 ms | drops its customers' packets before it numbers them (`shed`): at most 95%, and never the first 2,000 a second (fewer with a `batch_ms` over 7: 700 at 20). A customer of whose packets it makes test copies keeps 2,000 a second more to that egress. Shedding takes 1 s to reach its most, and 1 s to end. With `batch_ms` that takes 3 s for as long as the router lags or sees a shortage around it. With `batch_ms`, a router also reads control messages before its customers' packets, and waits up to 50 ms for the disk to store a new record, so as to obey it sooner. That takes at most 2% of its time |
| transit | its socket has not been empty for 10 ms, and is half full or 150 ms behind | sends its neighbours `slow_down`, asking for 80% to 20% of the rate that it reads from a busy link. It raises that limit as it keeps up, and ends it after 1.5 s. If the socket holds over 600 ms of work, it also discards the busy links' backlog. It then keeps the limit near the rate that it has measured, until it has had no backlog for ten times as long as the discarded work would have taken, or for a minute. Not with `batch_ms` |
