# An answer says who holds it, and as of when

## The problem

Three known issues had one cause: `tally` showed as fact what the routers that it asked had told it.
A router that had [stood still](../bugs/open/paused-answers.md) or was cut off said "No verdict is in force." with exit status 0.
A lone liar could [withhold a pardon](../bugs/fixed/liar-withholds-the-pardon.md), or [show sound links as down](../bugs/fixed/map-from-the-boaster.md).
Their pages argued that nothing signed says that it is the latest. A signature on the tool's own fresh number does.

## The options

| option | cost | why not |
|---|---|---|
| A roll call before each command | 1.2 to 3.5 s with a neighbour down (measured earlier) | Nothing is signed, and neighbours that stood still together reassure each other |
| A muster | A signature from every router, and 10 million checks at 3,200 (calculated) | The cost grows with the mesh |
| The 2f + 1 nearest sign digests of all their verdicts and links | 2f + 1 signatures | Not built. In a large mesh something is always changing, so digests would seldom match |
| **The 2f + 1 nearest sign one bit for each item that is about to be shown** | 2f + 1 signatures for each 400 items or so | Chosen |

[The protocol](../../docs/reference/protocol.md#signed-answers) has the messages and limits, and [the guide](../../docs/operate/incident.md#who-holds-an-answer) the rules for counting.

## What the design had to gain

- **Tools share a query.** A signer answers one asker twice a second, so a script in a loop would have got "may be behind" after ten calls. The asker now merges the questions that wait. In the simulator 500 tools in 10 s all got five signers.
- **8 KiB of items, not 64 items.** 640 `congested` routers would have used up a whole burst of ten queries.
- **Items go by name, links too.** The ids in a liar's map are its own word, so by id it could have had one link's failure signed for another's.
- **The budget is for a route, not an asker.** Queries are unsigned, so anyone can write another's name on one. But a router cannot leave itself out of the route.
- **The tool tries again.** It waits 1 s for an item that too few hold, or 3 s if that is new, and only for what was there at the first try. What comes later is left for the next answer.
- **A small mesh is one whose signers' certificates lead only to signers and convicts.** `mesh_size` may be out of date, so it only has to be less than twice their number.

## What failed

- The first version wrote queries straight into the control stream, which goes before packets. By reading, a liar could then have relays fill a thin link with 64 KiB/s. They now wait with the traces (`JunkQueries.LeaveAStreamItsHalfOfAThinLink`), and the queue of their own is gone.
- "Held by" under a table of `tally show` was taken for a row by a test that reads the table, as a script would. It goes to standard error there.
- Under load, an honest mesh showed `unproven` in 45 of 691 answers. Those that were read were past accusations that a conviction had overtaken at most routers, which an older rule doubted. One whose evidence verifies is now believed.

## What was kept

The signed declarations and advertisements (`declarations.cc`, `signed_map.cc`) were expected to go. Their tests demand things that a bit cannot give: a verdict's true epoch and reason, a router's generation,
and a link that is down when two liars of three show it as up. The roll call is what makes a router `catching_up` after a pause that it did notice. So all three stay.

## Measured

48 routers as processes on three cores of a busy machine, with six links of 5 ms each and f = 2. The two versions took turns, three labs each and three calls in each. Median and worst, in ms:

| command | routers asked | before | after |
|---|---|---|---|
| `show exclusions` | one | 20, 28 | 61, 68 |
| | all | 62, 86 | 106, 184 |
| `show links` | one | 31, 44 | 72, 90 |
| | all | 76, 82 | 129, 161 |
| `explain` | one | 26, 32 | 77, 103 |
| | all | 83, 92 | 119, 139 |

That is one round trip and the routers' turns. A router that is asked more than twice a second adds up to 0.5 s.

On the same mesh six loops asked without pause for 55 s, three of them at one router, and five with only `operator.pub`. Meanwhile a dropper was convicted, and three routers crashed six times.
None of 692 answers had an `unproven` or a "may be behind". The median took 0.39 s, and the worst 0.95 s.

Nothing was run with 640 routers. The tool has one router canvass, and up to f + 1 if that leaves a doubt, however many it asks.

## What remains

f liars and one stale correct router can sign an old answer. Liars can leave out anything but a conviction. More than f routers that stood still together sign their old verdicts, with their old time.
The three bugs stay listed for that. `tally show status`, `routes`, `path` and the metrics are still one router's word.

## Edited tests

| test | before | now | why it is as strict |
|---|---|---|---|
| `test_namesakes.py -k reaches_nobody` | Its last check was expected to fail | The same check must hold | Only the mark is gone |
| `test_proven_blame.py -k folder_or_any_router` | Its last check was expected to fail | The same check must hold, and the JSON must say `unproven` | The narrower failure is `test_signed_answers.py -k f_liars` |
| `test_proven_blame.py -k without_the_operators_key`, and its helper `blame_shown` | `explain` through a liar exits with 0 | With 3 | That liar hides a conviction, which is now noticed. Every other caller still demands 0 |
| `loaded` in `testbed/promises/promises/checks.py`, for rows 12 and 28 | A router that is cut off answers with 0, or refuses as it has not caught up | It may also list its verdicts and say that they may be behind | Undone: see below |

## A second reader

A tester who wrote none of this found four kinds of wrong answer on real routers, each with exit status 0. Each has a test in `test_thinned_answers.py` that failed before its fix.

| what was done | what the tool said | the rule now |
|---|---|---|
| One liar hid a conviction, and passed on only f other answers beside its own | "No verdict is in force", held by three, of which two had signed the conviction | That no conviction is left out takes more than f signers too. With all 2f + 1 answers, that is the old rule |
| A correct router lost its last link by a reload, and the mesh then convicted another | "No verdict is in force. Held by e" | A small mesh must be over half of the size in its certificates |
| Two liars showed certificates from when they were the whole mesh | The same, even with the operator's folder or a correct router at hand | The folder's certificates count, and every router heard must be in that mesh |
| A verdict or a link's state gave way to another while the tool waited | Neither verdict; a link that was down throughout was `up` | What may have replaced an earlier claim is waited for, and not left for the next answer |

[silent-relay](../bugs/fixed/silent-relay.md) and two more cases of [map-from-the-boaster](../bugs/fixed/map-from-the-boaster.md) stay open.

False alarms were looked for on 112 processes with f = 2, with only `operator.pub`. Six loops asked for 65 s, while a dropper was convicted, a router crashed four times and four became `congested`.
None of 732 answers had an `unproven` or exit status 3, and the slowest took 0.71 s. No `congested` verdict ended in that time.

The list of edited tests matches the commits.

- **The edit of `loaded` is undone.** Those checks are frozen, and the old one is not wrong. Each of its cases is a router that starts with no neighbour, which refuses to answer as it always has.
  In two runs of the plays `liars` and `split`, all 28 such requests were refused, and rows 12 and 28 held with the old check. The edit was also weaker: it took the list at any exit status, and `--doctor` could not have falsified that case.
- The other three are as strict. The test of the namesake is unedited but for its mark. That of the pardon demands `unproven` in JSON, and that of the hidden conviction demands exit status 3.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `answers.md`, "Who holds an answer":**

That covers `explain`, `agree`, `watch`, `evidence export`, the page, and `show exclusions`, `congested`, `segments`, `links` and `orders`. `show` prints the signers on standard error.
The other subjects of `show`, `path`, `trace` and `diff` are one router's own word, and so are the figures of `show links`.
