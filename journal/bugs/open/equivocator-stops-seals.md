# equivocator-stops-seals: one liar that equivocates stops whole seals for 20 to 47 s

**State:** not reached.
**Known issue:** A router that tells different routers different things keeps correct ones from sealing for 20 to 47 s at a time. They stay `running`, and seal again afterwards. Row 18 of the promises allows 15 s.

**How it showed.** Random runs of [0.4.0's last check](../../runs/last-check-0.4.0-promises.md), on seeds 737368816, 737369929, 737371271, 737371693 and 737372100. A tester found that each holds without `equivocate`. Seed 737369929 needs no fault at all: `equivocate` alone leaves 10 epochs in a row unsealed, and with `forestall` 21 to 26.

**Cause.** Probably that of [late-records-worse](late-records-worse.md): a version of a record that comes too late spoils all open epochs, until its author is deferred. Routers now log [a seal of the rest](../fixed/post-dated-verdict-stops-seals.md), but that is no whole seal.

**To try.** Defer an author at once when it has signed two versions of one record, which is proof that every router can check.

**Test.** `test_a_liar_that_equivocates_stops_no_seals` tries seeds until one shows it, and is expected to fail.
