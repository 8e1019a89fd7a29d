# One rule for evidence

## The problem

A router judged a conviction by the mesh's `f` and by ids. The two tools went by the certificates' `f` and by names. A tester made them differ in three ways
([lowered `f`](../bugs/fixed/lowered-f-ends-an-upheld-conviction.md), [raised `f`](../bugs/fixed/raised-f-spoils-the-evidence.md), [a namesake](../bugs/fixed/namesake-spoils-the-evidence.md)),
and found [a conviction that was too large to exist](../bugs/fixed/many-prefixes-prevent-a-conviction.md).

## Which `f`

A conviction by elimination followed by exactly one `f`: a higher one lets others explain the accusations, and a lower one lets nobody.

| option (the losers were only argued) | why it lost, or won |
|---|---|
| Give a finding the present certificates whenever `f` changes | While a raise is rolled out, only a router outside the finding may have the new one. It does nothing for a lower `f` |
| Add one certificate that shows the `f` | It is one more signature that a rotation must keep, and spoilt files stay spoilt. A lower `f` would still end a conviction that nothing upholds |
| **What follows by one `f` follows by every lower one** | The accusations show their own `f`. Nothing more is signed, and the spoilt files verify |

The rule admits no new convict. Say that H convicts x by elimination at g, so g - 1 routers touch all the accusations without x. Take one of those routers, and drop the accusations without x that hold it.
Now g - 2 touch the rest of them. The fewest that explain everything without x were over g, and have fallen by one at most. So what is left convicts x at g - 1, and so on down.
Whoever has a file that passes only the new rule could have cut it into one that passed the old. Routers still draw conclusions only at the mesh's `f`.

The file also gives its `f`, unsigned, as a higher one only asks more of it. Without that, four witnesses with certificates for `f` = 2 stayed valid after one of them was pardoned, while the routers, at 3, had let the conviction lapse.

## Room

| option | why it lost, or won |
|---|---|
| Each certificate once in a finding | Argued. 33 witnesses have up to 133 different ones, or 17 MB |
| Witnesses by their short `Identity` | Argued. It has no name and no links, so a fallen finding could not leave its accusations |
| Cut the finding's bytes into pieces | Built first, and dropped on reading it again. A neighbour could have 24 MiB of junk parsed in one go: 0.65 s, at the 27 ms that the dearest megabyte takes |
| **One accusation in each piece** | Each is checked as it comes, so only true ones pile up, and at most 132 |

## The property test

`ThreeJudges` takes 40 random steps for each seed: accusations by statements or summaries, with old or new certificates, pardons, rulings, reused names, rotations, and `f` from 1 to 4.
After each, it puts every conviction's file that there ever was before a ledger, `tally`'s scrutiny and the program `tally-verify`. It also restarts the ledger, and fills an empty one.
Its summaries are made up. `test_one_rule.py` has convictions by the summaries of real processes.

Of the first 100 seeds, four failed:

- Two showed a fault. A pardon lifted a conviction, and other witnesses drew it anew one write later. The lifting was used up in that gap, so the conviction later lapsed.
- Two were the test's own. It demanded that a restart convicts nobody more. But a restart also reads the grounds of findings that another has replaced, and may rightly draw more from them.

**Second reader.** The proof holds. Any routers that explain what is left without x explain all of H once the one taken is added, so they are more than g - 1.
Only accusations without x are dropped, so the claim keeps its place, and the certificates' `f` cannot rise. And if at most `f` are compromised, they explain every true accusation, so `lowest_f_naming` never goes above `f`.
Both checkers take only the fewest that explain the file, as the proof needs.

The edited tests are as strict. `test_verdicts.py` refuses format 3 where it refused 2; `keeper.h` and `test_namesakes.py` do the same for their old callers.
On real processes, stores of a01601c2 with a lifted, a lapsed and an upheld conviction said the same after the upgrade.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `answers.md`, "When routers lie":**

| other things | are decided by |
|---|---|
| which routers and links there are, and which are down | the latest certificates and signed advertisements. One correct router is enough. A link on which those asked are split is `disputed` |
| a link that is cut off from most that you ask | its own ends, if you ask them and they call it up. Otherwise it is `unreachable`, and the page draws it as down |
| `lossy` and `unstable` | the latest signed declarations, where fewer than 2f + 1 routers are asked and they differ |
| dates, and whether a link is `full` | most of those asked, so ask 2f + 1 to be sure. If fewer give dates that are far apart, `explain` gives the range (`disputed_dates`) |
| loss | each ingress's own count, with the packets for which it has no route. Without any packets it is not known, and `null`. If leaving out f of them moves it by a point or more, `explain` gives the range (`least_loss`, `most_loss`) |
| which router is behind a socket | its signature on a challenge, with a certified key that is not revoked. Otherwise the socket goes by its path, with a warning. Without `operator.pub`, the name is its own word |
| what has ended, and a line of `watch` without "held by" | the word of those asked |
