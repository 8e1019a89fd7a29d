# edge-of-life: very long links are called `lossy`

**State:** open.
**Known issue:** On links of 150 ms or more, a compromised ingress that sends nearly expired packets can get sound segments and routers called `lossy`.

**How it showed.** [With links of 250 ms](account.md#the-far-end-of-the-deadline) that lose 1%, five sound segments became `lossy` on each of three seeds.

**Cause.** The deadline's step of 334 ms must cover a link's delay, the clocks' difference and a repair, which takes a round trip more.

**Tried.** Not yet attempted. The lead: a link's step comes from its certificate, as about three delays and 150 ms. One from the measured round trip would be the neighbour's to inflate.

**Test.** `AnIngressThatSendsOldPacketsOverVeryLongLinks.FramesNoOne` is expected to fail. On seeds 1 to 6, four sound segments and two correct routers become `lossy`. Its scenario is `tests/hostile/open/edge-of-life.yaml`.
