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

Later runs and [the audit](../runs/promise-audit.md) found five more.

| seen in | the rule that was broken | mend |
|---|---|---|
| `seed-3565134289` | The only way is held down for 1 s at most. A way through a convicted router counted as another | It does not |
| `routes-of-a-pardoned-router` | All routers refuse the same routes. One that restarted after a pardon lacked the old certificate, and dropped what its neighbour passed on | It takes the links into its map, as down. Our first mend did not pass that on, and a reviewer beat it twice |
| the audit | Each crash lengthened the next one's dead time | A neighbour that has restarted was not slow |
| the audit | A router whose neighbours crashed was `unstable` as a whole, by its own declarations | Those do not count against it. Neighbours that are cut off still have that effect |
| [the matrix](../runs/earlier-results/matrix.md) | A starving victim went back every 12 s to an attacker that resets its link | A failure just as traffic returns lengthens the pause: 20 runs broke, and now none. To count *any* failure starved `seed-1884852101` |

## What lost

*Hard runs* are the 156 files of `tests/sim/regressions` on six seeds each, with nine tenths of a fair share owed in place of two thirds. Differences of five mean nothing.

| option | what happened |
|---|---|
| Victims have lines of their own only while they fit in four fifths of the link | 29 hard runs fail against 34, but `honest-storm` has outages of up to 6 s on 2 seeds of 11, against none. So a false claim of victims still takes that much |
| No favour for victims at all | As many hard runs fail, and the victim of `long-flows` loses 56% |
| A frame that waits alone for its egress is spared | 31 against 34. Flows of middling size pay for it: a stream's silence after a crash grew from 480 to 500 ms |
| Copies through the suspects after `lossy`, as after blame | A silent dropper is named on 64 seeds of 64, against 25. But the copies starve five hard files, and harm lasts longer under three covers of four |
| Victims weigh one to one while they ask for over four fifths of the link | 46 of 2,512 runs fail at two thirds, against 49 |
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

**The check does not ask for the impossible**, though we [had suspected so](../replaced/starving-flows.md#what-is-left). For four of the worst files we solved the linear programme in which *every* pair of routers
gets what the check would owe it, all at once. An ideal routing gives 1.6 times that or more. Nor is it only the thin links' upkeep: of eight files run at ten times their rates, three still failed.
What we saw in those that we traced:

- An ingress's own bulk spills onto the route of its thin stream, and they share one line.
- Packets use up one full link only to be dropped at the next.
- Most heavy traffic ends up protected, and the rest gets a fifth of the link.
- Correct routers beside a silent attacker stay suspects, and bar the only roomy way (`seed-7007639`).
