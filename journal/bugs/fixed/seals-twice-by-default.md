# seals-twice-by-default: a mesh sealed by a guessed time, and then sealed those seconds again

**State:** fixed.

**How it showed.** A tester booted four hosts of five 30 s ahead. Then all came back with older disks and the right time. 84 of 197 seals were made twice, with another set, under default settings and with no `tally resume`.

**Cause.** `require_ntp` guarded only the beginning of a history. The fifth router gave the others its own, and took their time.

**Fix.** After a start or a step, a router seals only once it, or one that it reaches, [knows the time](../../decisions/knowing-the-time.md) or is resumed. A clock by which it has sealed since its host's boot is good enough too.

**Test.** `AMeshWhoseTimeIsAGuess.SealsNothingUntilItIsResumed`. Four tests demanded that a mesh run on a time that no host's NTP ever confirms. They now set `require_ntp: false`, and assert the same.

**Cost.** Such a mesh forwards and detects, but seals and answers nothing until NTP is back or the operator resumes it. An alarm says so after 20 s. Meanwhile each router searches its map five times a second.

**Second reader.** The four edited tests keep their faults and assertions. With the default they would seal nothing, and so prove nothing, so `require_ntp: false` keeps them as strict. The fuzzer's test became stricter. A guess that was behind [had been overlooked](slow-guess-seals.md).
