# mixed-k: the rolling restart that raises `k` made sound segments `lossy`

**State:** fixed.

**How it showed.** Of a, b, c, d only a had been restarted with `k` = 2, and it declared `lossy:a:b:c:d`. There was no attacker.
The ledger used to refuse that verdict, because the other certificates had the old `k`. It stopped doing so when only the author's `k` came to count.

**Cause.** d does not count segments of four, and so never answers a's openings. Five unanswered ones are a debit.

**Fix.** An end answers an opening on a segment that is too long for it, and says that it has not counted yet, as after a restart. That settles it without a debit.
An inner router with the old `k` notes, on a longer segment, the overflow of a part that it does count, which is no less.

**Test.** `AReloadThatRaisesK` fails on three seeds without the fix, and passes with it.

**Floors.** An inner router with the old `k` did not keep the floors of the longer segments, so its full queue could earn a sound segment a debit. It now also meters those that the upstream end's certificate allows,
as only that end judges. That gives away no more of a link than the new `k` does. `AnInnerRouterWithTheOldK.KeepsTheFloorOfALongerSegment` failed without it.

**Cost.** A longer segment is watched only once both its ends have restarted.

**Second reader.** The first mend went by the far end's certificate. Two droppers on the only way could show the near end an old one, and were never judged: `TwoDroppersThatShowTheFarEndsOldCertificate` failed, and the far end now speaks for itself.
`NotesItsOverflowOnALongerSegment` failed too, and is mended. `TheSegmentCounters.KeepsNoRecordOfAnUncertifiedSegment...` demanded that a longer segment get no record at all. It now demands that the record be gone after one tick, and that edit needs a second reader.

Another read that edit. The test still demands that no record of such a segment lasts, and fails if the far end does not say that it has not counted it. Reading found no fault in the two mends.

A tester restarted six real routers one by one to raise `k` from 1 to 3, and again to lower it, while a link was offered three times what it carries. Nothing became `lossy`, and a small stream lost one packet in 4,800 between the restarts.
The second round, which followed at once, made three links and one segment of restarted routers `unstable`. There was no dropper.
