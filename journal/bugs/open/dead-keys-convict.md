# dead-keys-convict: a router with an empty disk convicted correct routers, on the word of pardoned keys

**State:** partly fixed; the rest is impossible.
**Limit:** A router that a pardon has not reached still takes the dead key for a witness, so it can convict a correct router until the pardon arrives; the correct one is then `lapsed` there until the operator lifts that. A router that may have lost the pardon waits instead, unless all its neighbours, or more than `f`, have sent ledgers without it. That wait can keep a small group that is cut off from convicting and sealing. If the keys of a convict and of its witness are both dead, and no pardon names the conviction, `tally-verify` cannot tell whether the file is sound, and says so.

**How it showed.** With f = 1, two routers were convicted and pardoned in turn. A third came back with an empty disk, and stored, announced and obeyed convictions of two
correct routers for a moment. Their evidence files stayed. An attacker that holds one dead key could do it on any link.

**Cause.** Accusations were sent before pardons, and findings were drawn and obeyed meanwhile.

**Fix.** Pardons go first, and no record goes before the neighbour's inventory has shown which are owed. A finding that comes while a router is starting waits until it has caught up.
It waits on the disk under a key of its own, so a restart does not end the wait. If an old pardon has voided it by then, it is dropped, and never announced or exported.
While one waits, a router that has heard no more than f neighbours gives the others 3 s to answer.

**Second fix.** The evidence file of such a conviction stayed, and passed for valid. A router now keeps its pardons beside its evidence, and `tally-verify` counts them against a conviction. If the convicted key has been killed since, it counts those that were signed until then.
The file is not moved or deleted, as a later pardon may uphold it.

**What is left.** No fix is possible for a router that hears only the attacker, or routers that lack the pardon. Take two meshes. In one, x was pardoned and y holds its dead key. In the other there was
no pardon, y and x are correct, and their neighbour really lied to both. A router that is cut off from the pardon receives the same signed bytes in both. In the second it must convict, however long the partition
lasts, so it does in the first. The pardon lifts that when it arrives. Nothing can call back a copy of the file that was taken meanwhile.

**Test.** `ARogueWithADeadKeyBesideItsOwn.*`, `tests/sim/regressions/dead-keys-convict.yaml` (the first case: it convicted b and c, and now holds), `AFindingThatWaitsForCatchingUp.*` and
`ASession.CarriesNoNewAccusationAheadOfAnOldPardon`. Each part of the fix has one that was seen to fail without it. `...ByOneThatIsCutOffFromThePardon` is expected to fail.
`test_pardons.py -k routers_file` fails without the second fix.
The rogue of the first test now also says that it has sent all, which makes the test stricter.

**Cost.** A record waits up to one round trip more in a new session. A finding that waited is written twice. A router that learns of a finding as it starts, and has few neighbours up, is ready up to 3 s later.
An older version discards a finding that is still waiting, and is sent it again. The evidence folder has a hidden folder, `.pardons`.

**Second reader.** Broke the first mend, which only sent pardons first and held findings in memory, in four ways. A restart before catching up obeyed the waiting finding at once.
A finding that turned out void was still announced, and could be exported. A new accusation overtook an old pardon in a session's first round trip, which also hits a running router as a partition heals. And with correct neighbours
300 ms away, the router made do with the liar alone. All four are mended as above.

Another read the waiting keys for a crash after each write, and found no verdict that is announced and then lost: the waiting copy is erased only after the final one is written. After a crash between the two,
the finding waits again, still before any link is up. The rogue's end mark only makes its test harder to pass.
A tester saw the file turn invalid on real routers when the pardon came. But it is valid again as soon as the wrongly convicted router's own key is changed, for any reason: `tally-verify` then passes over every pardon beside it.
That is mended. To pass over only that router's own pardons would not do: a witness's pardon of years later upholds nothing that has ended, and would void a sound file. So the pardons' dates decide, which are by the operator's clock.
`test_pardons.py -k stays_invalid` and `test_segments.py -k stays_as_it_was` fail without the mend.
Another tester pardoned a convict and then its witness within one second, and the sound file was invalid from then on; 1.1 s apart, or before this mend, it stayed valid. So it was when the witness's pardon was signed first and handed over last, and the other way round a void file was valid again.
The router now numbers the pardons in `.pardons` as they come, and one that came after the convict's own does not count: the sound case of `test_pardons.py -k signed_first` fails without that.

**Third fix.** The order of arrival alone now decides, which mends the void case. For that it has to mean something at a router that missed both pardons: so neighbours send pardons by their signed dates, and no longer by the routers' ids, and no two pardons of one folder are dated to the same second.
The void case of `-k signed_first` was the expected failure; see also `-k missed_both`. The cost is that pardons that are signed in a quick row count for the seals up to a second later each.
A second reader found that this voided sound files in folders that an earlier version had numbered by the routers' ids. So only names with `-ordered-` are trusted alone (`-k earlier_version`). A router that catches up from a neighbour of an earlier version can still number them wrongly.
What such a router cannot know is the order in which they were handed over elsewhere. Nobody signs that, so it is sent the same bytes either way, and a compromised neighbour that answers first can choose the order. Only that router's copy is affected. The last case of `-k missed_both` is expected to fail.

A tester ran `-k signed_first`: its sound case only lost its mark, and its void case still failed as expected then. Both are as strict.

After the mend for earlier folders, a tester had a real router miss both pardons under the earlier version, under this one, and under this one among earlier neighbours. Its sound file was valid each time; the last case ran once.

**Fourth fix, which replaces the third.** The order of arrival was a guess, and a liar could choose it. Now a convict's pardon names the conviction that it ends, and `tally-verify` says "cannot tell" where both keys are dead and no pardon does: see [lapsed](../../decisions/lapsed.md).
The numbers in `.pardons` and the order of sending are gone. `test_cannot_tell.py` tests it.

**Fifth fix.** A router whose store is not whole now [waits](../../decisions/lapsed.md#the-wait) before it convicts by witnesses, so `...ByOneThatIsCutOffFromThePardon` passes.
What is left is a router that has forgotten nothing, and that the pardon never reached. `ARouterThatThePardonHasNotReached.*` is expected to fail.

**Tried: every router waits.** In [the patch](dead-keys-convict.patch), a router that has forgotten nothing also holds a finding back, until `f` + 1 others vouch for it, while it is joined to no more than half of the mesh, or hears at most `f` neighbours and not all.
The second condition makes `ARouterThatThePardonHasNotReached` hold, and the first alone does not. With either, 96 random runs hold.
But `f` silent routers can then keep a conviction back. Of seven real routers with `f` = 2, the convict and one other were off. One of the five was still `catching_up` after 20 s, without the conviction; without the patch all five held it. So it was not kept.

**The argument, checked.** It stands, but "it must convict, however long the partition lasts" is too strong: promise 4 lets detection wait in a partition. So a second reader tried a wait for over (n + `f`) / 2 fresh signatures, which would keep this router from convicting.
But the router cannot tell a partition from a mesh whose other routers have crashed, or are silent liars. There promise 8 wants the attacker named within a minute: of seven routers with `f` = 2, two silent ones and one that is off would stop that for good. Nor would a quorum know of a pardon that only a few hold.
The case also takes more than `f` compromised keys in all, which is beyond the threat model.
`test_confirmations.py -k has_not_reached` asserts status 3 and the names, and the expected failure asserts the lapse.
