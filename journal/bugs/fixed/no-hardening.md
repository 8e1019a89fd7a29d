# no-hardening: the programs lacked Debian's usual defences

**State:** fixed.

**How it showed.** Found by a tester. `tallyd` had no stack protector, no fortified calls and no full RELRO. Debian's BIRD and FRR have all three.

**Cause.** Debian's compiler leaves those to `dpkg-buildflags`, which this build does not use.

**Fix.** [hardening.cmake](../../../cmake/hardening.cmake) gives every build `-fstack-protector-strong`, `-fstack-clash-protection`, `_FORTIFY_SOURCE=2`, PIE and full RELRO. Builds with a sanitizer stay as they were.

**Test.** [test_hardening.py](../../../tests/architecture/test_hardening.py) reads each program that the packages install. All four fail at 6ca0de75.

**Cost.** Instructions in user space, counted by callgrind on the default preset, with the same recorded profile on both sides. The kernel's share of a packet does not change, and no time was measured.

| | without | with | |
|---|---|---|---|
| A transit `tallyd`, for each of 20,000 packets of 400 bytes that come one at a time, its start and timers included; two runs | 16,880 and 16,927 | 17,495 and 17,467 | +3.4% |
| The simulator, for each further packet through three routers, between 2,000 and 12,000 a second | 20,243 | 20,605 | +1.8% |
| Bytes of code in `tallyd` | 5,474,306 | 5,556,671 | +1.5% |

The flags were not measured one by one. The profile was recorded without them, so a function that fortified calls have changed may have fallen out of it.
