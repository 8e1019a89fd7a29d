# loss-with-no-attacker: streams with a path are out for longer than the checks allow

**State:** partly fixed; the rest was not reached.
**Known issue:** With no attacker, a stream can be out for about 4 s after all routers restart at once, some with wrong clocks, and for 6 s when its own customer surges on full links.

**How it showed.** Two random runs broke promise 5. Each was cut down to the events that matter, and run on ten more seeds.

| run | what is left of it | fails on | in the lab, by a tester |
|---|---|---|---|
| 2815192988 | Nine routers restart at once, three with clocks a second ahead | 3 of 10 | A gap of 3.9 s, where 3 are allowed |
| 2815193640 | One customer's three streams surge sixteenfold | 5 of 10 | It held, in one run |

**Cause.** In the first, the routers that are ahead make an island, and a leaf with a right clock follows them. The island then gives way from its shore inward, one router in 0.9 s.
The leaf came last, and waited 2 s more, as a synchronised router does in case the map is stale. The second is not traced, and may be [starving-streams](starving-streams.md).

**Fix.** A step toward a router's own synchronised clock needs no such wait. On seed 1 the stream is back after 3.8 s, where it took 5.7. Of 60 seeds 43 still miss the 3 s, nearly all by under a second.
What is left grows with the island's depth. To mend it, an island would have to step as one.

**Test.** `ClockVote` has the wait. `AMeshWhoseRoutersAllRestart.CarriesItsStreamsThreeSecondsLater` and `ACustomerThatSurges.HasNoStreamThatIsOutForSeconds` are expected to fail. Each tries seeds until one fails, at most 60.
