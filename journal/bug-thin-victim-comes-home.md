# thin-victim-comes-home: a thin victim returns to its attacker

**State:** open.
**Known issue:** A customer of a few packets a second may be bypassed only after up to three minutes, if its attacker drops 2% and calls it congestion.

**How it showed.** In the simulator, beside an empty and wider way: at 10 packets a second the harm lasted 76 to 122 s on 8 seeds of 8, and at 50 it lasted over a minute on one.

**Cause.** The loss moves the bucket before the router is doubted. `Steering::tend` probes home about 20 s later, the probe arrives, and the victim returns.

**Tried.** In an experiment a bucket that had left home did not look back for ten minutes. Of 32 runs, 3 then failed in place of 19. But traffic also stayed on its detour after an honest overload, and three overloaded pinned scenarios failed. It is the lead, and is not kept yet.

A second attempt kept only thin traffic away: under 100 packets a second to an egress, a bucket that loss drove from its home shunned that route for ten minutes. The harm then lasted at most 25 s on seeds 1 to 6.
It is built on [shunning](bug-congestion-excuse.md), which failed `long-flows`, and is not kept.

**Test.** `AThinVictimWhoseAttackerPleadsCongestion.HasLeftForGoodWithinAMinute` is expected to fail. It takes the worst of four seeds. On seeds 1 to 6 singly, the harm lasted 75 to 172 s. Its scenario is `tests/hostile/open/thin-victim-comes-home.yaml`.
