# later-reroute-names-a-sound-box

**State:** not reached.
**Known issue:** The probes compare paths that were known at different times. After a change of route, a fault of a common hop is laid to a sound box on the old route.

**How it showed.** A tester had a common box drop 5% for 30 s. The export rightly listed it. When the route behind it moved, a new alarm and the export named the next box alone. [It can happen with no change of route](shared-loss-names-a-sound-box.md).

**Cause.** `table_of` in `locator.cc` adds up all rounds, so the paths that happened to be known during the fault stand out. `tallies_of` in the checker does the same.

**To try.** Compare a hop with the other paths only within a round, and add up those gains. Count the ports that are not yet traced among the others.

**Test.** [Its script](../../../tests/finds/probes/later-reroute-names-a-sound-box) is expected to fail.
