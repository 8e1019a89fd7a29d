# longer-way-called-slow: a circuit that had become longer was called full

**State:** fixed.

**How it showed.** Found by a tester. A link of 1,000 Mbit/s carried 3, and its delay stepped from 1 to 15 ms. Nothing was lost. `TallymeshUnderlayFault` fired, and `tally show neighbors` told the operator to certify about 3 Mbit/s.

**Cause.** Any round trip 20 ms over the least was taken for a queue, and the least rose by only 50 µs a second.

**Fix.** A round trip that stays within 5 ms for three seconds, with few repairs and no wait in the kernel, is the new least, if the link has carried about that load with no queue before.

**Tried.** Dropping the condition on the load. The expected failure then holds, and real links that cubic TCP fills are still named. But `NamesWhatALinkCarriesWhileItKeepsQueueingOrLosing` fails: a wire that is full under a sender with a fixed window is never named.
Both tests give the watch the same story: a new load, and from that second on a longer, steady round trip with no loss. So no rule on those figures passes both. To tell them apart the router would have to hold customers' packets back and see whether the delay falls, for the sake of an alarm on which no route or verdict rests.

**Test.** `RateWatch.TakesNoWayThatHasBecomeLongerForAQueue`, with `NamesAWireThatHasBecomeSlower` as its control. The tester's case now shows no fault.

**Cost.** A wire that becomes slower is not named while its queue stands still and nothing is lost, as under a sender with a fixed window: from the router that looks the same. A longer way is still taken for a queue if its delay also swings, or if it comes in the same seconds as the link's highest load so far.

**Second reader.** A tester ran the first case again, and with a delay that then swung by 4 ms: no fault. When 3 Mbit/s began in the same second as the step, the link was still called full at 3 Mbit/s, with nothing lost; it was not when the way had been long from the start. `RateWatch.TakesNoLongerWayForAQueueThoughTheLoadRisesWithIt` was expected to fail.

**Second fix.** No rule tells the two apart, so the router no longer chooses. A link is called full only if its datagrams wait in the kernel, or if a longer round trip comes with loss. A longer round trip alone is listed as `delay`
("a queue, or a longer way"), with no alarm and no metric. The same mistake was made of loss: a box that dropped 3% of a 98 Mbit/s link at random had it called full "at about 5 Mbit/s". Loss alone is now the fault `loss`, which alerts and names no capacity.
Even for `rate` the advice is now to find out the circuit's rate, since the figure is only what the link carried. On real routers that box now gives `loss` and no `rate`.

**Cost of that.** A standing queue in another box, which loses under 1%, raises no alert. A policer alerts as `loss`, and not as `rate`. Loss and a longer way that come together are still called `rate`, but with no advice to certify that figure.

**Edited tests.**

| test | demanded | demands |
|---|---|---|
| `TakesNoLongerWayForAQueueThoughTheLoadRisesWithIt` | no figure, as an expected failure | the same, and passes |
| `NamesWhatALinkCarriesWhileItKeepsQueueingOrLosing` | "full at 50 Mbit/s" for a longer round trip alone (twice) and for loss alone. The first contradicts the test above | Replaced by three. The same three inputs must give the same 50 Mbit/s as `delay` or `loss`, and no "full". Both signs together, or a wait in the kernel, must give "full at 50 Mbit/s" |
| `NamesAWireThatHasBecomeSlower`, first case | "full" for a round trip that swings, with no loss | `delay`, and no "full". Its other two cases are as they were |

**A second reader.** The three replacements keep every input and figure of the old tests. They are less strict in one way, on purpose: loss alone and delay alone no longer have to be called "full", and now must not be.
On two real routers with a capacity of 98 Mbit/s, a policer and 3% of random loss each gave `loss` and no advice on the capacity, and a clean link under TCP gave nothing. With TCP near the capacity, random loss gave no fault, but the link became `lossy`, as at d0ea2076.
A longer way was not run again, as that kernel had no `netem`. New: [uncertified-loss-unnamed](uncertified-loss-unnamed.md).
