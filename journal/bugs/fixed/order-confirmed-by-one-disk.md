# order-confirmed-by-one-disk: an order that one cut-off router had was confirmed

**State:** fixed.

**Found by.** A tester.

**How it showed.** `tally avoid x` at a router that was cut off exited with 0, and said that traffic kept off x. It did not. That router lost its disk, and no router ever had the order.

**Cause.** One router's disk was enough for `avoid`, `clear` and `order`.

**Fix.** The routers sign for the order, by a new item of the query, as for a pardon. Those that have not are named. The status is 3 unless over (n + `f`) / 2 have it, as many as stand behind any complete answer. The router that is to be avoided may be dead, so it does not count against that.

**Not taken.** To demand every router, as a pardon does. Orders are given when something is broken, and a large mesh always has a router down, so 3 would be the everyday status. A router that lacks a pardon believes a thief, while one that lacks an order only routes as before.

**Test.** The first six in `test_roster.py` try each of these commands against each state of a router.

**Cost.** One poll of the mesh. At one socket, on three busy cores, `avoid` took a median of 0.06 s before and 0.08 s now with 7 routers, and 0.05 s and 0.12 s with 70 (seven runs each, alternately). It was not timed at 640. A router sends two such polls a second, after a burst of eight. So 40 orders in a row take 16 s, and 3 s if seven are given at once, as those share a poll. Routers of 0.4.0 cannot sign for an order, so they are named unless they took it themselves, and the status is 3 while they are most of the mesh. So it is in a mesh that waits for `tally resume`.

**Tester.** Its script holds. Status 0 came for 17 orders at once, five about one router, an order of 1 s, a file given twice, an order at a convict, and 28 orders at the far end of 68 routers. With three of seven at 0.4.0 it was 3, though all had the order. [One false 0](roster-ends-at-a-hidden-certificate.md) was found.
The tenth order in a row and all later ones take 0.5 s. That is the budget by which relays bound any asker's queries, those of 0.4.0 too, so it was left. Given every router's socket, an order needs no poll.

**Second reader.** The quorum is strict enough: the order then outlives the loss of any one disk, each complete answer shows it, and those that lack it are named. The tests that changed with it are as strict. `test_stopped_commands.py` now goes by the router's own reply, which confirms more than the command does.
Two, in `test_pardons.py` and `test_lost_disk.py`, still demand status 3, but no names: no router there has caught up, so none can give a roster.
