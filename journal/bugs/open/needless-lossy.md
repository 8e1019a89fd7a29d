# needless-lossy: an impostor and a few brief faults can make a sound segment `lossy`

**State:** not reached.
**Known issue:** Beside a router that sends probes in another's name, a brief crash and a brief cut elsewhere can get a sound segment called `lossy`.

**How it showed.** Random run 737369854 of [0.4.0's last check](../../runs/last-check-0.4.0-promises.md), in which `lossy:r2:r11:r9` holds no attacker and no fault. About half of the seeds show it. On seed 3 it needs the attacker, the crash and the cut, but neither the clock's step nor the surge.

**Cause.** Not traced. The impostor's route crosses that segment's first link.

**To try.** Print the judge's debits, and see whether they are the impostor's probes: that would be [junk-in-anothers-name](junk-in-anothers-name.md).

**Test.** `test_an_impostor_and_brief_faults_make_no_sound_segment_lossy` tries seeds until one shows it, and is expected to fail.
