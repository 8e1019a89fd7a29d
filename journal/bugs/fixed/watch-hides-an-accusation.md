# watch-hides-an-accusation: `tally watch` did not print an accusation that came again

**State:** fixed.

**How it showed.** Accused, convicted, pardoned, accused again: the second accusation was never printed.

**Cause.** No event ends a verdict that blame replaces, so the second looked like an echo of the first.

**Fix.** When blame ends, or a router has caught up, all that was printed as excluded may be printed again. Blame that nothing
bears out is printed as `unproven`, and remembered apart.

**Test.** `test_watch_prints_an_accusation_that_comes_again_after_a_pardon` in `test_pardons.py` fails without the first fix. It
now waits for each line before the next step, since a pardon takes away the evidence that `watch` checks. The tests of `watch` in
`tests/e2e/test_proven_blame.py` fail with only the first fix, but for the case "unproven", which guards the new rule.

**Cost.** A verdict may be printed twice. Each batch of events on blame costs a round of questions.

**Second reader.** A liar could announce a verdict early, so that the true one was an echo. A `lossy` verdict that blame had
replaced was still hidden, and so was one that came again after an empty disk. All are mended.
Another found that a true conviction was printed as `unproven`, and never put right, if the router that logged it was catching up
or missed one question. Such news now waits until that router can be checked. An event called `unproven` also ended `watch`. Both
are mended, with tests in `tests/e2e/test_weighed_words.py`.
