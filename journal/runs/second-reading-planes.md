# A second reading of the boundary, the store's journal and the tests that they edited

A second reader, who wrote none of it, read the changes from 10f40123 to b68acf36. Two pieces of work that are not in the product were read too:
the control plane's own thread, in a draft, and [forward secrecy](../decisions/forward-secrecy.patch). Only the first find was shown by a run. The others come from reading.

## Found

In the product, no way was found to have a correct router accused, to show a verdict before it is durable, or to lose one.

| where | the case | the fix |
|---|---|---|
| `tally whatif` | **One liar could abort it,** by naming a route that ends where it began | Mended in a0d1a1a1 |
| `tally whatif --scale` | The present was scaled too, and only added loss counted. So it said "There is room" of links that were far over capacity | Mended in ee1a824a |
| `tallyd --check` | It did not look at the journal's two files, without which a start fails | Mended in 4d46d3ea |
| `overload_test.cc` | With a lighter rule for shedding, its long waits went from 60 to 150 ms. The old ones then shed nothing | The rule and the edit were taken back in 83ad31a2 |
| the control plane's thread | **A summary could count as evidence over a session that was in doubt.** `Neighbor::came_up_before` takes the state from the last event, and asks the worker for the doubt, which is gone once the worker has closed the link. It closes it just when it notices a rollback. Neither model has snapshots | Ask for the session by its id, and take one that has ended as unchecked. On one thread it cannot happen. [Mended](../decisions/control-thread.md#wrong-guesses) |
| forward secrecy | Between an egress's new advertisement and the next poll, an old report with news of keys turns the ingress back to the earlier boot. A liar can replay one. That costs packets until the egress answers | End the runs to earlier boots at the top of `SentRuns::on_report` |

## Read, and found sound

| what | what was checked |
|---|---|
| [the store's journal](../decisions/one-sync.md) | A commit is confirmed after its sync. Stale or torn blocks replay nothing, and a gap is damage. The files are emptied only when SQLite has it all. The mark allows for the commit at a stop. The tests of lost writes, failing disks and upgrades were run |
| [the boundary](../decisions/the-boundary.md) | A lookup is one step. Messages and events name their session. A new boot id and the emptying of the log reach the worker together. No other way round the eight rules was found |
| traces and gathered accusations | Each statement of a contradiction is verified before it is gathered, so the ledger may skip it. Beside one, the asker acts on nothing else |
| [a backlog that comes once](../decisions/findings-by-offers.md) | A list strikes out only verified records, and the end mark stays behind what is owed. The route filter's longer wait only refuses less, and lies within its memory |
| remembered outages | They give `unstable` and never blame, and only to the judge's own link or a segment that holds the failed link |
| [probes](../decisions/link-probes.md) | A replayed or reflected word makes no probe seem lost. The checker ties each answer to its count, and refuses a round that stands twice |
| batched sends, the loop's timer and the sized delete | A lent train writes no more than its room. No block is shelved above its size |
| forward secrecy's keys | Each is bound to both ids, the direction, the egress's boot and both public keys. A liar can keep packets early, as its page says, but not put them under the certified keys alone |

## The edited tests

No test that passed became an expected failure. Every planted patch still applies. No journal page was overwritten.
Most edits only follow a move or a new name. These do more:

| test | judged |
|---|---|
| `shunning_test.cc` | As strict. The other ingress stays on its route, so the victim needs to go back, and the checks are the same. Nothing asserts that the victim stays if the other makes room |
| `every_allowance_test.cc` | As strict. Its old control is excluded, and each overdraft has a control that still goes free |
| `feeds_test.cc`, `test_work.py` | Lower limits |
| `test_commands.py` | The old columns are compared as before. The four new ones are not compared with their JSON |
| `fuzz_test.cc` | The same count, under another bug's name |
| the compiler's warnings | `-Wstringop-overread` is off in every build with GCC, where it was off only with a sanitizer |

## Not read

Rails, the worker's table and its caches, the probes' locator and files, `tally trace`, `model/lookup.pml`, the container image, and how secrets are wiped.
Steering's changes were only skimmed. No model, sanitizer or large mesh was run, so the summaries' turns were not played against promise 2.
