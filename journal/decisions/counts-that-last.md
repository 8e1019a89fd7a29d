# Customers' counts: a gap is what no record covers

**The problem.** Testers lost an ingress's counts in five ways, and in three more got a wrong figure with no warning. The files knew only what had been counted. Whether anything was missing was kept in memory, or guessed from a torn end.

**Options.** These were weighed, and only the last was built.

| option | why not |
|---|---|
| Write a record for each gap | The usual cause of a gap is that nothing can be written. A crash and a wrong clock leave nobody to write it |
| Keep the counts in the ledger's database | A fault in 64 MB of figures would then threaten verdicts, and their syncs would queue before blame |
| Delete by age, but only with a synchronised clock | A wrong time server still deletes what nobody else has. The limit of 64 MB already bounds the disk |
| Each record says what time it covers, idle time included | Chosen |

The reader joins those times, and whatever is left over in the time asked for is a gap. One rule then serves a full disk, a hanging one, a crash, a loss of power, a flipped bit and a run with a wrong clock.
A clean stop writes a last record. At first 10 s were forgiven after that, so that a planned restart gave no warning. [A restore](../bugs/fixed/old-disk-hides-the-loss.md) could hide a short run in those, so that allowance went.

**What it costs.** An idle ingress writes a record every ten minutes. After a crash, up to that much idle time is called a gap although nothing was lost.
Counts that a cut-off router dated by a wrong clock are not dated again when it steps: their true time shows as a gap.
Files of 0.2.0 do not say when the router was idle, so in those only damage shows as a gap.

**Tests that changed.** Two in tests/daemon/customer_files_test.cc counted damaged files. They now name the exact time that is missing.

**Second reader.** Both are as strict. `SeeNoGapInIdleTime` no longer forgives a quick restart, which is stricter. Slow syncs, late questions and a restore of old files each showed a bug: [slow-sync-loses-counts](../bugs/fixed/slow-sync-loses-counts.md), [late-question-shifts-the-time](../bugs/fixed/late-question-shifts-the-time.md) and [old-counts-hide-a-gap](../bugs/fixed/old-counts-hide-a-gap.md).

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `customers.md`, "What is kept, and what is not counted":**

The counts are in the state folder, as `customers-*.counts`, and `customers.names` says since when each prefix has had its name. The oldest go only when all fill 64 MB: after about 30 days of one busy customer, or a day of a thousand. They are written and synced every 2 s, or less often as there are more rows: once a
minute from 600 on. Each active customer is a row, and so is each cause and place of its losses. That is also the precision of `--since`, and what a crash or a loss of power costs. A clean restart loses none, and a damaged record only itself. They are not written while the disk has under 64 MB
free, and failing to write them costs no traffic.

Counts are dated by the mesh's time. For each router that has the customer, or has told its ingress of drops, the answer says from when on it has counts for all of the customer's present prefixes (`kept_from` in `--json`), and which times they do not cover (`gaps`), whatever the cause:
a stop, a crash, a full, damaged or restored disk, or a wrong clock that no neighbour could correct.

- Beyond 1,024 combinations of customer, cause and place in one write, losses are counted without their place.
