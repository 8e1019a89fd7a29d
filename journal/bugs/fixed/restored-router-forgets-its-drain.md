# restored-router-forgets-its-drain: a router that was resumed from a snapshot lost a lasting drain

**State:** fixed.

**How it showed.** A tester put back the memory and disk of a real router from before `tally drain --keep --wait`. It carried transit again, with no alarm, although every neighbour handed the drain back.

**Cause.** A router ignored an advertisement of its own that bore its present boot id. And after a restore that it had noticed, a command from before the snapshot still went before what was handed back.

**Fix.** An advertisement that this process has signed, with a later version than it remembers, counts, and ends the commands that it does remember. Nobody else can sign that.

**What it does not do.** A drain or undo that is given after the restore, and before any neighbour is back, is later than all, and replaces what was forgotten.

**Test.** `ARouterThatIsResumedFromASnapshot.GetsBackALastingDrainOrItsEnd` fails without the fix in all four cases: a drain or its end, and a restore that is noticed or not.

**Cost.** None.

**A tester** ran the script again on real routers, and it holds. By reading, a neighbour that replays older advertisements gains nothing, as a version never falls within a boot.
