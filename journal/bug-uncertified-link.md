# uncertified-link: a full link with no certified capacity makes correct routers `lossy`

**State:** open.
**Known issue:** If traffic fills a link that has no certified capacity, correct routers and links become `lossy`: give every link that can fill its true capacity.

**How it showed.** Row 4 of `testbed/promises/promise-check`: eight TCP flows over wires of 10 Mbit/s gave 8 to 18 verdicts in each run, some on whole routers.

**Cause.** Nothing limits what such a link sends, and repairs come on top. They hide the loss from TCP, so it does not slow down. And without a capacity, no drop can be pleaded as overflow.

**Tried.** Two experiments, not kept yet. A wire that both queues and loses was held to a measured pace, and the ingress shed TCP when packets had waited 80 ms. The play then passed 7 times of 7, and 3 of 4 with the pace alone.
But any router on the route could have TCP shed with no verdict, short dips in a wire's rate cost more, and UDP that overfills the wire still gave verdicts.

**What no fix can do.** Without a certified figure, a dropper on an idle wire can imitate a slower wire exactly. The only complete mend is to refuse a link that has no capacity, unless the operator says that it never fills. That is not written.

**Test.** `AFullWire.GivesNoVerdictIfItHasNoCertifiedCapacity` is expected to fail. On seeds 1 to 6, the link becomes `unstable` and `lossy`. The test's stream does not slow down, as TCP would. Its scenario is `tests/hostile/open/uncertified-link.yaml`.
