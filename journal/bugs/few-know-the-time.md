# few-know-the-time: at most f routers that know the time follow a larger group that guesses

**State:** impossible.
**Known issue:** While at most `f` running routers know the time, they follow a larger group that has booted with one wrong clock and no NTP, and so do routers that start later, until 30 s after more than `f` hosts have NTP.

**How it showed.** It was known when [the vote](../knowing-the-time.md) was designed.

**Why it stays.** Routers that have just booted, with right clocks that NTP has yet to confirm, see the same from `f` liars as routers with wrong clocks see from `f` correct ones. They follow in both cases or in neither.
If they follow, liars can set the mesh's time after each power cut. If neither side moves, the links between them stay down, which breaks promise 5. So the few give way, and those with a synchronised host raise an alarm.

**Test.** `TheOnlyRouterThatKnowsTheTime.IsNotMovedByThoseThatGuess` is expected to fail.
