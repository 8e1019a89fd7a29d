# slow-clock-redates-a-conviction: a router that booted behind gave a conviction a wrong date

**State:** fixed.

**How it showed.** Found by a tester. z missed a conviction, and booted 30 days behind. It then said "Since" 30 days ago. If it booted within seconds, all twelve routers took that date.

**Cause.** The ledger dated anew whatever blame or pardon lay far ahead, also before the clock had been compared with any other. The lowest date wins for good.

**Fix.** A router that is not sealing changes no date. It looks at the dates again before its first seal, as it already did after a step of its clock.

**Test.** `AConvictionOrPardon.KeepsItsDate…`, in tests/core/misdated_test.cc. It fails on the code of a01601c2.

**Cost.** None.

**Second reader.** Read the change, and ran the first case again on real routers. It holds, and no test was loosened.
