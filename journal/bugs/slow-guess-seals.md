# slow-guess-seals: a mesh seals by a guessed time if that is behind

**State:** not reached.
**Known issue:** If most hosts reboot without NTP and with clocks that are behind, while a router that stayed up gives them its history, the mesh seals and answers by their time with no `tally resume`, although `require_ntp` is true.

**How it showed.** A tester rebooted five hosts of six an hour or a day behind, while the sixth was cut off. In three runs of three, all sealed once the cut healed. With clocks 30 s, 60 s or an hour ahead [none did](seals-twice-by-default.md). No second was seen sealed twice.

**Cause,** by reading. An advertisement's sequence starts from the clock. So those from before the reboot, which the sixth router still holds, replace the new ones until their authors outbid them. They say that the time is known, and `TimeSource::finds_support` needs to see that only once.

**Test.** `AMeshWhoseTimeIsAGuess.SealsNothingIfThatIsBehindEither` is expected to fail.
