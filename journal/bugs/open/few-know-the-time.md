# few-know-the-time: at most f routers that know the time follow a larger group that guesses

**State:** partly fixed; the rest is impossible.
**Limit:** While at most `f` running routers know the time, they follow a larger group that has booted with one wrong clock and no NTP, unless that clock lies before the group's first seals. A router then seals nothing until its own `tally resume`, or until 30 s after its host and `f` others have NTP.

**How it showed.** It was known when [the vote](../../decisions/knowing-the-time.md) was designed.

**Fix.** The argument below needs guessers that may be right. A router whose clock shows a time over 20 s before its own first seal, such as the year 2000, knows that it is not, and advertises that.
A partition in which most say so, and none knows the time, follows even one router that does. A liar can then only replace one false time with another, and [nothing is sealed on its word](../fixed/liar-moves-refuted-clocks.md).

**Why the rest stays.** Routers that have just booted, with right clocks that NTP has yet to confirm, see the same from `f` liars as routers with wrong clocks see from `f` correct ones. They follow in both cases or in neither.
If they follow, liars can set the mesh's time after each power cut. If neither side moves, the links between them stay down, which breaks promise 5. So the few give way, and those with a synchronised host raise an alarm.

**Test.** `TheOnlyRouterThatKnowsTheTime.IsNotMovedByThoseThatGuess` is expected to fail. `SetsAnyNumberRightWhoseDisksRefuteTheirClocks` has the part that is fixed.

**The argument, checked.** It stands. Now that [a seal needs the router's own host](../../decisions/the-operators-word.md), the guessers could follow the few without sealing a false time. But that only swaps the two cases: whichever side gives way, in one of two meshes with the same inputs the time is wrong.
And liars could then set it after every power cut, where today it takes one wrong clock on most hosts. To keep both times would leave no common interval for summaries, and no common epoch.
`AMeshWhoseTimeIsAGuess.SealsNothingUntilItIsResumed` asserts that no router seals, the one that knew the time included, and that each raises the alarm.
