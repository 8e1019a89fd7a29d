# The last check of 0.3.0: the promises

A tester who wrote none of the code checked the release programs of 529ba299, with the checks of f6020993. No run is left out.
Other work filled the machine throughout: the load was about 35 to 117 on 32 cores.

**One bug was on no list: a packet can reach another tenant's site while a route comes and goes.** Release 0.2.0 has it too.
No run lost confirmed data, blamed a correct router, or split an epoch within a partition.

## `promise-check`

The runs went one after another on 12 cores. At a01601c2, 93 rows held, rows 6, 7, 8 and 26 broke, and 27 were untried.
Those four broke in every run here, for their [known reasons](../../testbed/promises/RESULTS.md#at-529ba299).

| run | the rig | held | broke | untried | broke, besides the four |
|---|---|---|---|---|---|
| 1 | as it was | 88 | 8 | 28 | 43, 44, **63 and 75** |
| 2 | as it was | 90 | 6 | 28 | 43, 44 |
| 3 | asks all routers at once | 91 | 5 | 28 | 62 |
| 4 | the same | 92 | 4 | 28 | none |

| row | what the record shows | cause |
|---|---|---|
| 63, 75 | One of blue's 65,000 packets came out at red's site | The product: see below |
| 43, 44 | The play asked a router that had not yet started | The rig. An answer from one socket now [waits 1.4 s](../bugs/fixed/site-before-the-timeout.md), so asking twelve routers in turn took 17 s, and the plays fell behind their timetables |
| 62 | With no fault in force, three streams to z lost 427 packets that were sent within 20 ms. z counted 452 as `egress_drop` | Probably the load, which was 97. In the second before, a client was held up for 97 ms. No run on a quiet machine proves it |
| 31, untried | No lone crash cost a transit packet | The check, which took only crashes with a loss for cases. Judged again, it holds in all 59 cases of each run |

### A packet at another tenant's site

Two sites have one address. At the ingress, red reaches its own by the main table. Blue reaches its own by table 20, whose default is a black hole.
In run 1, while blue's route was being deleted and added, one packet came out intact at red's site. Those before it and the nine after it were lost, and the next reached blue's site, so the route was just being added.

To repeat it, the play `tenants` was changed: blue sent about 7,000 packets a second, and `ip -batch` deleted or added its route every 20 ms, for about 860 additions a run. A counter on red's host saw what strayed.

| programs | blue's packets at red's site, in each run |
|---|---|
| 529ba299 | 1, 5, 0, 0, 1, 1 |
| 529ba299, with no change of the route | 0, 0 |
| 529ba299, with `ip` at real-time priority | 1, 0 |
| 529ba299, with `ip` at idle priority | 0 |
| 2e3519c3 | 0, 5 |
| a01601c2 | 0, 0, 0, 0, 4, 4 |

Four earlier runs of 529ba299, with the play's own 1,000 packets a second and 558 additions in all, showed none.

These runs do not prove the cause. The likeliest is that the kernel routes by a new route a moment before it sends its notice.
`TableChoice` then has only the main table's answer and sees no change under way, so it does not look at the kernel's notes.
It is now the known issue [route-before-its-notice](../bugs/fixed/route-before-its-notice.md), whose page has a test and an attempt at a fix.

### Changes to the check

No limit changed. No second reader has checked these three.

| where | the change |
|---|---|
| `Mesh.survey` | It asks all routers at once, each still by itself. The plays keep their timetables again |
| row 31 | A crash that cost a stream nothing is a case too |
| `--doctor`, rows 17, 39 and 41 | It falsifies a's answer, and not the first. The first may now be a convict's, which row 17 does not judge, so that falsehood was missed once. Now all 97 checks notice theirs, on run 3 |

Row 37 holds by a check that was changed earlier in this release, with the product: a router whose disk fails keeps its links until a verdict needs the disk.
The frozen list still says that it takes them down.

## Real clients under faults

Five runs of an earlier tester's load script had plain routers with default settings but for `require_ntp: false`, real UDP and TCP customers, and an operator who kept asking.
They came to 54 minutes, 329 faults, 7,018 commands, 6.1 million UDP packets and 3,134 TCP transfers. Up to two of them shared four cores, for some minutes with the trials above.

| run | map | seconds | faults | commands | packets | drawn from kills, pauses, cuts, lost disks, drains, orders, and |
|---|---|---|---|---|---|---|
| 1 | Abilene | 697 | 76 | 1,379 | 1,648,305 | flaps, reboots of all, attackers, pardons |
| 2 | 14 routers, at random | 700 | 70 | 1,286 | 927,627 | full disks, wrong clocks, faults beside an attacker, pardons, seven key rotations |
| 3 | a ring of 8 | 603 | 16 | 1,954 | 557,133 | nothing else, and one at a time |
| 4 | 10 routers, links of up to 110 ms | 640 | 58 | 1,322 | 968,361 | flaps, attackers, pardons |
| 5 | 14 routers, at random | 578 | 109 | 1,077 | 1,962,679 | many short faults, flaps, reboots of all, attackers, pardons |

Two earlier testers' checkers judged the records, and a third of this tester's added the last four lines. Each of the first checker's 27 checks noticed a falsified record. The other two were not tried so.
Rows up to 124 are those of [the frozen list](../../testbed/promises/PROMISES.md) and [the second](../../testbed/promises/SECOND-LIST.md).

| promise | rows | wrong of all |
|---|---|---|
| No correct router is blamed | B0, B1; 1 | 0 of 536 |
| Faults are only failed links | B1; 2, 30 | 0 of 391 |
| Lasting harm is excluded in a minute | B2; 5, 9 | 0 of 23 |
| Blame is stored before it is announced | B3; 11 | 0 of 531 |
| Evidence verifies | B3; 13 | 0 of 146 |
| Blame lasts until a pardon | B3, B4; 12, 16, 17 | 0 of 1,040 |
| Connected routers agree on each epoch | B4; 15 | 0 of 3,247 |
| A seal is the digest of what its router holds | B4; 26 | 0 of 26,392 |
| Sealing goes on, and no epoch is sealed twice | 18, 19 | 0 of 38,839 |
| Traffic flows on a clean way | B5; 20, 21, 36 | 0 of 30,664 |
| Calm and planned work lose nothing | 23, 44, 46, 83, 84 | 0 of 17,786 |
| A lone failure costs under 0.6 s | 31 | 0 of 118 |
| No stream has a damaged or doubled packet, and TCP is intact | 24, 25, 76 | 0 of 3,190 |
| All has recovered 28 s after the faults | 32, 34, 37 | 0 of 1,053 |
| Verdicts, links, paths, victims, exports and `agree` are true | 27, 38 to 41, 66, 74, 86 | 0 of 15,060 |
| Orders and drains last, and `clear` clears | 64, 83, 87 | 0 of 1,377 |
| Customers' counts and routers' drops add up | 91 | 0 of 669 |
| Nothing crashes, hangs or keeps growing | 55, 114 | 0 of 7,568 |
| A restarted router has caught up, and has its blame back, before its first seal | U; 12, 26 | 0 of 195 |
| An answer that may be behind exits with 3, and no convict signs one | 67 | 0 of 8,461 |
| A dead neighbour's link is down in 2 s, and every router logs an order | 32 | 0 of 55 |
| Each line of the log is a JSON object | | 0 of 7,131 |

The second checker flagged 19 cases, and none is a broken promise.

- Two epochs of run 4 were split. r8 and r9 were cut off by the deaths of r0 and r7, and logged `superseded` when r0 came back.
- Sixteen times `evidence export` exited with 2, as no blame was in force.
- One `clear` went to a router that was just being restarted, and exited with 3.

## Not checked

- **By `promise-check`:** rows 57 to 60 and 102 to 124, which have no play.
- **By the record:** every row up to 124 that the table above does not name. Its disks were in memory, so no unsynced write was lost. Its attackers had no excuses, and no link was overloaded on purpose.
- **Of the 253 further promises in the guides,** rows 125 to 377 of the testers' list, the record touches only 126, 127, 129 to 131, 143, 145 to 155, 186, 189, 212, 249, 250, 255, 257, 296, 358, 359, 363 and 365, most of them in part.
  So it says nothing of the NOC, the page, alerts, packages, upgrades, hosts' settings, BGP, circuits, topologies or the lab.
- **By neither:** 640 routers at the brief's rate, colluders with valid keys, snapshots of memory, and any commit after 529ba299.
