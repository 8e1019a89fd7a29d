# acquitted-dropper: a dropper that lies low for a moment gets its victim back

**State:** not reached.
**Known issue:** If its victim's detour loses 2% or more, a dropper that passes 200 test copies gets the victim back, which can take under a second. Each new harm quadruples the number. In 0.3.0 it had to wait 12 s, then 48 s, 192 s and ten minutes, and a victim that lost a fifth on its detour stayed there.

**How it showed.** [A second reader](../../runs/second-reading-speed.md) found it in [the rule that lets copies acquit](../../decisions/acquittals.md). Five tests of steering had been given a suspect that goes on dropping, so that they still passed.

**Cause.** Copies cannot tell an innocent suspect from one that behaves while it is tried, and an acquittal does not wait for the pause.

**To try.** Acquit no sooner than the pause allows. That keeps traffic off an innocent suspect for as long.

**Test.** `ASuspectThatLiesLow.*` are those five tests with their first suspect, and three are expected to fail.
