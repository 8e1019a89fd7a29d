# slow-guess-seals: a mesh sealed by a guessed time if that was behind

**State:** fixed.

**How it showed.** A tester rebooted five hosts of six an hour or a day behind, while the sixth was cut off. In three runs of three, all sealed once the cut healed. With clocks 30 s, 60 s or an hour ahead [none did](seals-twice-by-default.md). No second was seen sealed twice.

**Cause.** An advertisement's sequence starts from the clock. So those from before the reboot, which the sixth router still holds, replace the new ones until their authors outbid them. They say that the time is known, and `TimeSource::finds_support` needed to see that only once. A restart of `tallyd` also took seals that lay ahead of its clock for seals since the host's boot.

**Fix.** An advertisement says how far its sequence leads its clock, which dates it. One from over 3 s ahead bears out no time, and nor do seals that are yet to come.

**Test.** `AMeshWhoseTimeIsAGuess.SealsNothingIfThatIsBehindEither`. It failed before the fix.

**Cost.** A few bytes in an advertisement, only after a clock has gone back.
