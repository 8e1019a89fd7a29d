# loss-with-no-attacker: streams with a path are out for longer than the checks allow

**State:** partly fixed; the rest was tried and failed.
**Known issue:** With no attacker, a stream can be out for about 4 s after all routers restart at once, some with wrong clocks, and for 6 s or more when its own customer surges on full, thin links.

**How it showed.** Two random runs broke promise 5. Each was cut down to the events that matter, and run on ten more seeds.

| run | what is left of it | fails on | in the lab, by a tester |
|---|---|---|---|
| 2815192988 | Nine routers restart at once, three with clocks a second ahead | 3 of 10 | A gap of 3.9 s, where 3 are allowed |
| 2815193640 | One customer's three streams surge sixteenfold | 5 of 10 | It held, in one run |

**Cause.** In the first, the routers that are ahead make an island, and a leaf with a right clock follows them. The island then gives way from its shore inward, one router in 0.9 s.
The leaf came last, and waited 2 s more, as a synchronised router does in case the map is stale.
In the second the stream is never silent. On links of 227 kbit/s, half of which goes to headers, it gets 25 to 35% of its packets through, which is under two thirds of its share. That is [starving-streams](starving-streams.md).

**Fix.** A step toward a router's own synchronised clock needs no such wait. That left 43 of 60 seeds over the 3 s.

**Tried.** If a router [keeps its synchronised clock for its first 2 s](loss-with-no-attacker-first-seconds.patch), none of the 60 fails. But after a step of the mesh a restarted author then cut its probation short, or ended it: two cases of `AStepOfTheMesh` failed. That was undone.
To let an island give way with no patience just after a start failed on 54 of 60 seeds.
The surge fails on 17 of 40 seeds. With [switches](loss-with-no-attacker.patch) that claim no victims, or send no test copies, it failed on 6 of 12 each. So neither is its cause.

**Also tried.** The customer's largest stream moves onto the way of the small one, so a bucket was kept off any detour on which it would still overflow. With a bound of a half, 11 of 16 seeds failed, and as many with a quarter, against 8 without.
It is one line in `Planner::is_better`, and is not kept.

**Other random runs.** Of 2,000 more with no attacker, from seed 913370001, 4 failed. Seed 913371823 is [clocks-ahead-after-a-restart](clocks-ahead-after-a-restart.md). Seed 913370291 was [restarted-egress-makes-suspects](restarted-egress-makes-suspects.md).
In seeds 913371469 and 913371656 one stream that needs about a third of a link gets 40 to 50% of its packets through, on full links of 100 to 200 kbit/s. Nothing on its way is excluded by then. They look like [starving-streams](starving-streams.md).

**Test.** `ClockVote` has the wait, and both `AMeshWhoseRoutersAllRestart.CarriesItsStreamsThreeSecondsLater` and `ACustomerThatSurges.HasNoStreamThatIsOutForSeconds` are expected to fail. Each tries seeds until one fails, at most 60.
