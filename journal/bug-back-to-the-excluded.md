# back-to-the-excluded: a starving victim is sent through what is `lossy`

**State:** open.
**Known issue:** If the only clean way is too thin for a customer, it is sent back through a segment that is excluded as `lossy`, and is harmed there again.

**How it showed.** A victim that lost 40% on the clean way went back to a 2% dropper for good. Also in six random seeds, and in 12 of the attack matrix's 144 runs.

**Cause.** `RouteTable::lenient` charges what is `lossy` only as much as what is doubted.

**Tried.** An experiment deleted that rule, and 8 seeds of 8 held. But the victim then lost half in place of 2%, streams in six cells of the matrix lost 33% in place of 20%, and three overloaded pinned scenarios failed. It is not kept yet.

A second attempt deleted it again, and kept an ingress's suspects on disk across a restart. The harm then lasted 14 to 28 s on seeds 1 to 6. But victims in those cells lost 28 to 80%, and the pinned seeds 3078443636 and 7010566 failed,
apparently because starving traffic had no `lossy` link left for relief. That would trade promise 5 for promise 2, and no random runs have measured by how much. It is not kept.

**Test.** `AVictimWhoseCleanWayIsTooThin.DoesNotGoBackToWhatIsExcluded` is expected to fail. On seeds 1 to 6, the harm lasts to the end, 144 s. Its scenario is `tests/hostile/open/back-to-the-excluded.yaml`.
