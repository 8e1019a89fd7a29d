# history-from-the-future: an old disk passes for a current one if it shows epochs that are still to come

**State:** fixed.

**How it showed.** A tester read it in the code, and a test confirmed it. Once a router had sealed with a clock that was ahead, every later copy of its disk had a history at boot, however old. So had any disk that booted with its clock behind.
Such a router seals, and vouches for its verdicts, behind a cut.

**Cause.** The rule asked for a spent epoch that is later than 10 s ago.

**Fix.** A range of spent epochs must end within 10 s of now, on either side, by a clock that was not put on at the boot. Otherwise the disk's age is unknown, and the router gains its history as after any long outage.

**Test.** `ADiskThatOnceSealedEpochsStillToCome.*` and `ADiskThatBootsWithItsClockBehind.*`, in `tests/core/misdated_test.cc`. Two older tests of the history now give the restarted ledger a later wall clock: one stepped its clock instead, and one booted 21 s in the past.

**Cost.** Routers that all reboot with clocks that are behind seal only once they are joined to most of the mesh, or to a router that ran on.

**Second reader.** A tester restored two real neighbours from backups behind a cut, with clocks that were 100 s or an hour behind. The one that was asked refused to answer, and sealed nothing until it had the conviction.
The two older tests are as strict as before: with its stepped clock, the first would now have found no history whatever the disk's age.
