# liar-rewrites-ended-blame: one liar could make up or hide blame that had ended

**State:** fixed.

**How it showed.** A tester read the fix of [new-disk-forgets-ended-convictions](new-disk-forgets-ended-convictions.md), and played four liars against whole routers in the simulator. No release had these faults.

| the liar | cause | fix |
|---|---|---|
| signs both ends of a segment through a correct router, one with a pardoned key. Its neighbour tells of that accusation for good, and passes it on | Only a finding's witnesses were checked for dead keys | A segment's accusation needs more than `f` senders. A link's names only its two signers, and does not |
| convicts a replaced key with too few witnesses | The evidence was judged by the `f` of its own certificates, which may be old | It needs more than `f` senders unless it follows by the present `f` |
| sends a true conviction with a step of the clock between its dates, and it is never told | The check on arrival allowed for steps. The rule that drops blame which came just after its pardon did not | That rule does not apply to a neighbour's dates |
| keeps saying that it has something new, and no later neighbour is ever asked | Each turn went to the first neighbour that was due | Neighbours take turns |

What waits for more senders is now kept for each session, so one liar cannot fill the room of the others.

**Tried.** At first every accusation needed more than `f` senders. `APardonedConviction.KeepsItsDatesAndEvidenceThoughEveryRouterGetsANewDiskInTurn` then lost its link's accusation at all six routers.

**Test.** `AConvictionThatEnds.BringsNoAccusationThatItsDeadKeyMakesUp`, `IsNotToldOnOneNeighborsWordByALowerF`, `IsNotHiddenByALiarThatSaysTheClockWasStepped` and `IsNotHiddenByALiarThatKeepsAsking` fail without the fix.

**Cost.** A new router with `f` neighbours or fewer that hold it learns no ended accusation of a segment, nor a conviction from before a higher `f`. See [ended-blame-has-gaps](../open/ended-blame-has-gaps.md).

**A second tester** read it, and found no fault. On real routers, three that lost their disks in turn each told of a pardoned confession after 6 s, a leaf too. No liar was played again.
