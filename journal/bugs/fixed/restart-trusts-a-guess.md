# restart-trusts-a-guess: after a restart of `tallyd`, a mesh sealed by a clock that was behind

**State:** fixed.

**How it showed.** A second reader confirmed it. Hosts rebooted 25 s behind, without NTP. After a later restart of `tallyd` alone, the mesh sealed by that time without `tally resume`.

**Cause.** A restart trusts a host's clock by which the router has sealed since the host booted. By a clock that is behind, seals from before the reboot seem to have come after it.

**Fix.** The disk has a note for as long as nothing bears the host's clock out, or mesh time is over 2 s from it. A start that finds the note does not trust that clock.

**Test.** `AMeshWhoseTimeIsAGuess.SealsNothingIfThatIsALittleBehindAndARouterRestarts`.

**Cost.** Two small writes after a boot without NTP.
