# raised-f-lifts: raising `f` lifted a conviction that the operator had upheld

**State:** partly fixed; the rest is impossible.
**Limit:** Raising `max_compromised` ends a conviction that has too few witnesses for the new figure, unless a pardon upholds it. `tally keygen` asks for the operator's word first, and a conviction that nobody named is `lapsed`: alarmed and avoided, but no longer excluded.

**How it showed.** A tester replaced three witnesses' keys, each with `--uphold y`, and then raised `f` from 2 to 3. Every router readmitted y, and no verdict on it was left. With `f` put back, only the last router to restart held the conviction, and every epoch was in dispute.

**Cause.** Every finding was judged again by the new `f`, whatever a pardon had said of it.

**Fix.** A conviction that a pardon upholds need only follow by the `f` of its own certificates, by which `tally-verify` judges it too.
One that nothing upholds still falls back to its accusations, and the guide now says so. That must stay: the operator has just said that three routers may lie, and three that framed a correct one with old certificates leave the very same finding.

**Why the rest cannot be fixed.** Take two meshes in which `f` was raised from 2 to 3. In one, three correct witnesses convicted y before that. In the other, three liars frame a correct y, and show their old certificates, which nobody signs into an accusation.
A router that was down meanwhile, or has lost its disk, is sent the same finding in both. In the second it must refuse it (promise 1), so it does in the first. If the routers that held it all along kept it, they would differ from that one in every epoch for good.
Nor can they vouch for it, unless more than the new `f` of them are left. The two tests of `AConvictionThatNoPardonUpholds` show the conflict: the same finding, and opposite demands. Only the operator can say which mesh it is, and `--uphold` is that word.

**Test.** `AConvictionThatAPardonUpholds.*` and `AConvictionThatIsUpheldOnlyAfterFWasRaised.*` failed before. `AConvictionThatNoPardonUpholds.*` has both sides: `.FallsWithAHigherF` guards against overdoing it, and `.IsNotReversedByAChangeOfF` is expected to fail. The tester's case of raising `f` and putting it back now has no epoch of 77 in dispute.

**Cost.** A finding that comes without its certificates and does not follow is asked for once more, whole.

**Second reader.** A tester reran the case on seven processes, also with `f` raised and put back: the upheld conviction stayed, and no epoch was split. One that nothing upholds fell, with no pardon and no new evidence, which breaks promise 4 whatever the reason, and `tally keygen` gives no warning.
A finding that had fallen was read again only at a start. So a later `--uphold` did nothing until one router restarted, and nor did putting `f` back once the accusations needed more than `f` faulty routers. It is now [shelved](../fixed/old-image-higher-f.md), and returns at once.
Another raised `f` on seven processes, now that findings are shelved. A later `--uphold` brought the conviction back without a restart, also at a router with an empty disk. After a pardon of the convict or of a witness, lowering `f` brought nothing back. No epoch was split.

**No longer silent.** `tally keygen` refuses a higher `f` until the operator upholds or lifts the convictions, or says that there are none. One that falls unnamed is [lapsed](../../decisions/lapsed.md).
`AFallenConviction.*` and `test_lapsed.py` test that; the expected failure is unchanged.

**The argument, checked.** It stands. A second reader tried three ways round it. To judge a finding by the `f` of its certificates fails, as liars choose which certificates to show.
To have the holders vouch for it fails where no more than the new `f` are left, and promise 4 forbids them to keep it alone. And a `keygen` that upheld all that it hears of would only sign the operator's word unasked, for what three liars may have made.
`test_lapsed.py -k higher_f_needs` asserts the refusal with status 2, that no certificate changes, and the lapse.
