# The faults that kept the third design from landing

## The problem

The third design held the acceptance scenarios, but failed three random ones that `27361cb` holds, and missed `needle` and `edge-of-life` on one seed of 11.
We had called the failures chaotic, and tried one steering rule after another. That was the wrong guess. Printing what each account, queue and bucket
decided, in the seconds before a failure, showed plain mistakes.

## The mistakes

| seen in | the rule that was broken | mend | failed before, and after |
|---|---|---|---|
| `seed-5000426` | A router that pleads congestion must declare it. One that never did cost its segment only a strike, since 2% less the normal 1% is under the overdraft | An objection that stands is `lossy` at once | 15 seeds of 32; 6 of 64 |
| `seed-2461363991` | A link that fails twice under our traffic is left. An ingress missed failures of its *own* links, which it records just after it has looked, with the same time | It remembers the last failure that it saw, and not when it last looked. A special case that had covered this is deleted | its own seed; holds |
| `rolling-upgrade` | A crash makes no suspect. A router with a stub behind it never seemed to lose all its links, since the stub could not say so | A router that cannot be reached has crashed | 3 of 21; 0 of 31 |
| `seed-7034899` | Starving traffic tries other ways. It probed an attacker that swallows probes, for ever, and never the next best route | An unanswered probe pauses the suspects on its way | 41 of 936 hard runs; 36 |
| `fuzz-62` | The 64 buckets of one hopeless route took all the searches of every round | Buckets on one route share a search | its own seed; holds |
| `needle` | A victim does not return. With a small draw of patience, three lost packets moved it before it was found to be one, and it came home 20 s later | Patience is never under a quarter, and a bucket that loses packets looks at once when its queue is doubted | 5 of 200; 0 of 200 |
| `edge-of-life` | A correct segment is not `lossy`. Nearly expired packets waited in its first queue, and expired beyond it | They overflow in that queue, where it is noted | 8 of 200; 3 of 200 |

One rule went: a bucket left a suspect only for a route that loses under 40%. Without it a victim of `seed-1043296783` stays on 2 seeds of 96, against 8.

## What lost

*Hard runs* are the 156 files of `tests/sim/regressions` on six seeds each, with nine tenths of a fair share owed in place of two thirds. Differences of five mean nothing.

| option | what happened |
|---|---|
| Victims have lines of their own only while they fit in four fifths of the link | 29 hard runs fail against 34, but `honest-storm` has outages of up to 6 s on 2 seeds of 11, against none. So a false claim of victims still takes that much |
| No favour for victims at all | As many hard runs fail, and the victim of `long-flows` loses 56% |
| A frame that waits alone for its egress is spared | 31 against 34. Flows of middling size pay for it: a stream's silence after a crash grew from 480 to 500 ms |
| Copies through the suspects after `lossy`, as after blame | A silent dropper is named on 64 seeds of 64, against 25. But the copies starve five hard files, and harm lasts longer under three covers of four |
| No move onto a link that is overloaded | 39 to 53 against 34 |
| A link on which we lose less than its load explains is cheaper | 33 and 34 against 36 |
| Buckets search in the order of their waiting, or without limit | 42 to 45 against 41 |
| A router that pleads overflow loses its thin segments' wait; an objection cannot be answered by a burst | No effect beside the first mend |

## What is left, and how thin the margin is

On links of 50 to 300 kbit/s that are offered twice their capacity, a stream often gets little more than the two thirds of its fair share that the checks ask for.
Datagram headers, receipts and summaries take 17 to 40% of such a link, where the check allows 12 kbit/s. And it works out the share as if all other traffic kept to its shortest path.
So about one in a hundred of those runs fails, and **which ones changes with any change to steering or the queue**. Most variants above failed one to three of the suite's fixed runs.
The last choice was among four that measured alike on other seeds. We took the one with the least code and the least total loss, which was also the only one to fail no fixed run.
That it fails none is partly luck.
