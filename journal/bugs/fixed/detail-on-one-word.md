# detail-on-one-word: one router chose the reason that was shown for a verdict

**State:** fixed.

**How it showed.** Found by reading: `explain` took a verdict's `detail` from the last router, and `show exclusions` from the
first. A liar could write "c helped it" under a true conviction.

**Cause.** Verdicts were merged by id, and their other fields were any one router's.

**Fix.** The detail of blame is drawn from its evidence. That of other verdicts is what most of their holders say, and the epoch
is the commonest.

**Test.** `test_a_liar_sets_neither_the_date_nor_the_reason_of_a_verdict`, in `tests/e2e/test_proven_blame.py`, fails without the
fix.

**Cost.** None.

**Second reader.** `watch` still printed the reason of whichever router came first, as in "convicted:x: c helped it". It now
prints the evidence's: see `tests/e2e/test_weighed_words.py`.
