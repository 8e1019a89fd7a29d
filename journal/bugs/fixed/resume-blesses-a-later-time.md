# resume-blesses-a-later-time: `tally resume` vouched for a time that nobody had checked

**State:** fixed.

**Found by.** A fixer, in the simulator.

**How it showed.** A router that had no link yet was resumed. Then it met eight that had booted an hour ahead without NTP, and stepped to their time. All nine sealed by it.

**Cause.** The operator's word on the time was taken up only once the router had a neighbour's ledger, and so after the step that should have voided it.

**Fix.** It is taken up at once.

**Test.** `AMeshWhoseTimeIsAGuess.SealsNothingForARouterThatWasResumedBeforeItTookThatTime`.

**Cost.** Such a router must be resumed again after its step, unless hosts have NTP.
