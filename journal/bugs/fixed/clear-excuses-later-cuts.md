# clear-excuses-later-cuts: while a `clear` was in force, short cuts of its link earned no verdict

**State:** fixed.

**How it showed.** A tester cleared a link, and then cut it eight times for 160 ms. It kept its traffic. Without the order, or with the programs of a01601c2, it became `unstable`.

**Cause.** A `clear` is applied at every review, to whatever has not offended since. A short cut did not count as an offence there, so each was forgotten within a second.

**Fix.** It counts as a failure does.

**Test.** `APenalty.CountsEveryOffenceAfterAClearHoweverOftenThatIsApplied` tries every kind of offence. It failed before the fix.

**Cost.** None.
