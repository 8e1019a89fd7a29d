# Summaries that wait for a link

## The problem

A link gives summaries a quarter of its capacity, and routes decide how many segments need one. Five unanswered openings were a debit whatever the cause. So sound segments through thin links became `lossy`:
see [starved-summaries](../bugs/fixed/starved-summaries.md), [thin-links-are-lossy](../bugs/fixed/thin-links-are-lossy.md) and [inquiries-crowd-summaries](../bugs/fixed/inquiries-crowd-summaries.md). In two scenarios on six seeds each, all 301 false verdicts came of silence.

## Options

| option | result |
|---|---|
| never count silence | No false verdict, and no silent dropper is excluded |
| wait as long as all certified segments would need | No false verdict, but 67 s on Harrowgate's median link |
| excuse silence beside any `congested` router, but for guaranteed packets ([the patch](summary-backlogs-excuse.patch)) | One false verdict is left. A dropper that calls itself `congested` is never excluded on a thin link, however idle |
| **both ends of a link advertise its backlog** | Kept |

Seconds until a dropper of a tenth is excluded, if it calls itself `congested` and withholds all summaries, on idle links:

| Mbit/s | before | any `congested` router excuses | a backlog excuses |
|---|---|---|---|
| 0.035 | 29.1 | never | 29.1 |
| 0.1 | 29.6 | never | 29.6 |
| 0.5 | 29.7 | never | 29.7 |
| 2 | 24.5 | 24.5 | 24.5 |
| 100 | 19.9 | 26.1 | 19.9 |

The last column is the same if the dropper also advertises the longest backlog. The tests are in `tests/hostile/withheld_summaries_test.cc`.

## The rule

It is that of overflow: the sender pleads, the far end of the link vouches, and what is excused without end is public. Both figures go into advertisements, since the summaries that could carry them are what waits.
[The manual](../../docs/reference/policy.md#summaries-that-wait) has the details.

- **A wait first buys only time,** up to what promise 2 has left. So a dropper beside a mild backlog is still judged, and no router is `congested` for one.
- **The judge goes by its own queue** for its first link. Segments take turns, so its opening may leave at once while a liar's junk waits for ever.
- **A router admits only for an `overdue` summary.** One that admitted for any wait was made `congested` by plain junk. One that admits only for its own summaries may miss those that it relays, which have fewer turns when `k` is 3.

## The verdict that the simple excuse left

In seed 4 of `inquiries-crowd-summaries`, `r5:r9:r0:r1` was debited all 322 packets of a summary at 76.7 s. Its oldest interval had been asked about 14 times and was 59 s old, and the one before had just been forgotten.
So packets seemed to have come out that had never gone in. Any rule that waits longer needs a guard for that: a summary that begins with so old a settled interval is not judged.

## What each change gains

Seeds, of 57, on which a sound segment gets a verdict:

| | before | with backlogs | and if [queues drop stale markers](../bugs/fixed/thin-links-are-lossy.md#the-fix) |
|---|---|---|---|
| `seed-91001657` | 52 | 13 | 0 |
| `inquiries-crowd-summaries` | 56 | 0 of 12 | 0 |

With 1,024 segments through 0.1 Mbit/s, false exclusions fell from 56 to 0, also in a run of three minutes.

## Cost

- Up to three advertisements by each end as a backlog grows, and as many as it fades. An advertisement has room for some 45 backlogs.
- A dropper that fills a link's share with summaries is excluded after up to 59 s. If it is `congested` too, it is excluded only for packets within their guaranteed rate, as when it fills the link with packets and pleads overflow.
- Two faulty neighbours need not fill the link between them, for either plea. So a pair that forges a backlog and calls itself `congested` escapes on an idle link, where silence alone used to exclude it. It could always escape by pleading.
- A liar can mark its junk `overdue`, and so make a router `congested` whose link it fills. It could do that with packets before.
- A router can be `congested` though its queues have dropped no packet. It says why. The runs' checks still count that as a failure.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `policy.md`, "Summaries that wait":**

A thin link with many segments can hold their summaries up for longer than five openings take. Its two ends then [advertise a backlog](../../docs/reference/protocol.md#exchange), and the lesser of their two figures counts. So one router cannot claim a wait on an idle link.

- The upstream end goes on asking for twice the waits on the segment's links, and for as long as its opening lay in its own queue.
- It stops when the interval is 50 s old. If a router that holds the summaries up is `congested`, the interval is written off. Otherwise it is a debit, as it is if it had packets within their guaranteed rate.
- A summary is not judged if it begins with an interval that is 57 s old and settled, since either end may have forgotten that.
