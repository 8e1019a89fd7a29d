# backup-reuses-id: after a restore, a new router got a removed one's id and conviction

**State:** fixed.

**How it showed.** Found by a tester. The operator's folder was backed up; z was added, convicted and removed; the folder was restored as the guide says. The next new router got z's id, and with it z's name and conviction, or a key that was dead from birth.

**Cause.** `tally keygen` took the highest id in the folder plus one. Nothing that the operator copies back told of z.

**Fix.** A certificate says how many ids had been given out (`next_id`). It is renewed only when the certificate changes anyway. The certificates of a router's neighbours change when it comes and when it goes, and the guide has those copied back.

The new router may still take the removed one's *name*, which no certificate remembers. Verdicts were keyed and shown by name, so it was shown as convicted, and a conviction of its own would have been taken for the old one and not obeyed.
The excluded set now tells verdicts apart by the routers' ids. A name belongs to the highest id that has it, and the earlier router is shown as `z#7` (`src/core/router/namesakes.h`).
`tally` checks that against the certificates in the folder, and those that any router shows, so a liar cannot pass the old evidence off as the new router's. `tally keygen --retire z#7` kills all the earlier router's keys, and `--uphold z#7` and `tally pardon` uphold its conviction.
For an accusation or a conviction, the certificate of a neighbour of the later router will do, as it has that one's name and id. So the two are also told apart while the later one is off.

**Third fix.** That use of the neighbours' certificates was meant for all routers that lack the later one's, but fails for one that has restarted and reaches none of them. So a router now keeps that certificate on its disk for as long as the blame stands (`NamesakeBook`), and reads it before it logs anything.
One that has never seen such a certificate has the same files and messages as in a mesh where the name was never given again, and an evidence file keeps the name that was certified. So every verdict now carries its routers' ids: in the status, in events, in the tools' JSON and in `tally-verify`.

**Test.** `test_namesakes.py`, whose first two tests fail without the second fix, `-k 'upholds or never_reached'` without what was added to it, and `KeygenTest.GivesNoIdAgainThatWasGivenAndLeftSinceABackup`. In both forms of the tester's case the new router now joins, and is reached. `-k reaches_nobody` fails without the third.

**Cost.** Three or four bytes in a certificate. A router that came and went under an earlier release leaves no such trace. A router can tell namesakes apart only once it has such a certificate: what it logged before that, and the evidence file bear the plain name.
An earlier `tally` takes a status with such a name for malformed.

**Second reader.** A tester ran the first case again, and the new router was clean. So was a namesake, if the old key had been retired. If it had not, the healthy namesake got its links and routes, but all five routers asked showed it as convicted. The second fix is for that.
Another asked through one socket: the old router was shown as `z#7`, and its exported evidence verified. While that conviction stood, the pardon of any other router failed with "no router here is called 'z#7'", unless it gave that one up. It is now upheld.
