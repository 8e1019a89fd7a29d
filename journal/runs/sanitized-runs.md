# Real routers under sanitizers, and the leads on crashes

## Random faults

A tester's load script ran eight plain routers in a ring, with customers, a real attacker and an operator who asks, drains and pardons.
It kills, pauses and cuts off routers, spoils and fills their disks, sets their clocks wrong, and overloads their links. The tools were sanitized too. The runs shared three cores of a crowded machine.

| sanitizer | programs | minutes | faults | commands | packets | stops by SIGTERM | reports |
|---|---|---|---|---|---|---|---|
| ASan and UBSan | about d8f11568 | 31 | 186 | 5,287 | 1.9 million | 16 | none |
| TSan, with `min_threads: 2` | about d8f11568 | 31 | 208 | 4,288 | 1.7 million | 15 | none |
| ASan and UBSan | 17fd4b55 | 22 | 135 | 3,659 | 0.9 million | 12 | none |
| TSan, with `min_threads: 2` | f52de040 | 27 | 148 | 4,121 | 1.9 million | 19 | none |

No router died unasked, each stop gave 0, and no command hung. Leaks are sought only at those stops. At about 1,000 packets a second the threads seldom meet, so this is weak evidence on races in forwarding.

The tester's checker found no wrong blame, and no seals that disagree. In the four runs it flagged:

| cases | what | judged |
|---|---|---|
| 28 | an answer lists a `lossy` that the checker thinks an accusation has replaced | the checker's error: the routers held it until the pardon |
| 1 | a router that was down signed an answer | the checker's error: it was stopped a second later |
| 85 | status 3 after the faults | each asks one ingress about a customer of which it has found nothing. That status is meant |
| 171 | memory grows | up to 460 MB under ASan, which keeps freed memory for a time, and 142 MB under TSan. Not traced |
| 27 | seconds that lose a few packets with no fault near | 25 of them under TSan. Not traced |
| 1 | a sound segment became `lossy`, under TSan | It followed five cuts of 0.7 s, 4.7 s apart, on a link of at most 20 ms. That looks like [cuts-are-lossy](../bugs/open/cuts-are-lossy.md), which was known only on long links. Not repeated |

## Leads that suspected a crash, a hang or a leak

| lead | end |
|---|---|
| A question got no answer after a start with damaged state | Not seen in 150 such starts under ASan. The slowest took 0.24 s to answer |
| SIGTERM waits for a file that hangs | [A bug](../bugs/fixed/hung-events-file-blocks-the-stop.md), fixed earlier |
| A reload with no descriptor to spare | [A bug](../bugs/fixed/last-descriptor-ends-the-router.md), with just one to spare |
| A hub with hundreds of neighbours | With 200 idle ones it took 43 MB, through its restart, and the death and return of half of them. No router died |
| libnftables begins again without end | [A bug](../bugs/fixed/busy-firewall-holds-up-the-guard.md), fixed later |
| One stall may be enough for [the spin on a late timestamp](../bugs/fixed/late-timestamp-spins.md) | Not seen: three stalls filled the send buffer in a user namespace, and the router then used 1% of a core |
| The log on a pipe that does not block | [A bug](../bugs/fixed/log-lost-on-a-full-pipe.md), fixed earlier |
| Over 200 refused records after a missed rotation | [A bug](../bugs/fixed/missed-rotation-is-a-flood.md), fixed earlier |
| Growth over hours | Not tried |

Giving each input ten times its limit found two more: [files had none](../bugs/fixed/files-without-a-limit.md), and [a long request hung](../bugs/fixed/long-request-gets-no-answer.md).
