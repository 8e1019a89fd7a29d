# mixed-k: the rolling restart that raises `k` made sound segments `lossy`

**State:** fixed.

**How it showed.** Of a, b, c, d only a had been restarted with `k` = 2, and it declared `lossy:a:b:c:d`. There was no attacker.
The ledger used to refuse that verdict, because the other certificates had the old `k`. It stopped doing so when only the author's `k` came to count.

**Cause.** d does not count segments of four, and so never answers a's openings. Five unanswered ones are a debit.

**Fix.** An end settles without a debit a segment that is too long for the far end's certificate. It still counts the packets, since the far end may already have restarted with the new `k`, and its counts must not exceed ours.
Only the far end's certificate matters, so a dropper gains nothing by keeping an old one.

**Test.** `AReloadThatRaisesK` fails on three seeds without the fix, and passes with it.
Read, not shown: an inner router with the old `k` notes no overflow for the longer segments, so congestion during the restart could still leave a debit.

**Cost.** A longer segment is watched only once both its ends have restarted.
