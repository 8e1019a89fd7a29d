# loss-with-no-attacker: streams with a path are out for longer than the checks allow

**State:** not reached.
**Known issue:** With no attacker, a stream can be out for about 4 s after all routers restart at once, and for 6 s when its own customer surges on full links.

**How it showed.** Two random runs broke promise 5. Each was cut down to the events that matter, and run on ten more seeds.

| run | what is left of it | fails on | in the lab, by a tester |
|---|---|---|---|
| 2815192988 | Nine routers restart at once, three with clocks a second ahead | 3 of 10 | A gap of 3.9 s, where 3 are allowed |
| 2815193640 | One customer's three streams surge sixteenfold | 5 of 10 | It held, in one run |

**Cause.** Not traced. The second may be [starving-streams](starving-streams.md).

**Test.** `AMeshWhoseRoutersAllRestart.CarriesItsStreamsThreeSecondsLater` and `ACustomerThatSurges.HasNoStreamThatIsOutForSeconds` are expected to fail. Each tries seeds until one fails, at most 60.
