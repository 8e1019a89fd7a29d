# pardon-spares-unstable: a pardon no longer ended the `unstable` of a link that had failed

**State:** fixed.

**How it showed.** A tester crashed b three times, replaced its key and handed the pardon over. `unstable:a:b` stood for nine more minutes. The programs of a01601c2 lift it.

**Cause.** A pardon forgives until the end of time. The fix of [clear-lost-in-a-reboot](clear-lost-in-a-reboot.md) added a second to that, which overflowed. And after a restart only the pardon's date counted, though a router is usually stopped between its pardon's signing and its arrival.

**Fix.** The second is taken from the failure's time. Each stored probation notes the pardons that it has allowed for, and a start ends it if the ledger has more.

**Test.** `APenalty.IsForgivenByAPardonWhateverTheOffence` and `APardon.EndsAVerdictWithoutBlameThatCameBetweenItsSigningAndItsArrival`. Both failed before the fix.

**Cost.** Two bytes for each probation.
