# A verdict's date is stored once

## The problem

A verdict had three dates: its event's, its record's and its epoch. The events were kept in a file of 219 lines of code, which tried to move them with the clock.
Dates still [moved at a restart](../bugs/fixed/restart-redates-verdicts.md), [ends came before beginnings](../bugs/fixed/events-keep-a-wrong-date.md) unexplained, and what had ended [was lost with the events](../bugs/fixed/replaced-accusation-is-forgotten.md).

## The design

The date is the mesh's time at which the router began to store the record, and goes into the same write. `router/verdict_dates` reads the answers out of the ledger.

| verdict | begins | ends |
|---|---|---|
| blame | with its record | with the pardon's record, or the conviction that replaced it. Neither is ever erased, so blame costs no further write |
| `lossy`, `unstable` | with its record. A renewal, or the other end's declaration, takes over the date | with the lifting. Both records are pruned, so the spell gets an entry of its own, for a day |
| a `lossy` router, which follows from several records | with the last of those, in an entry of its own | likewise |

A router that is catching up takes the record's epoch if that is earlier than its own time. Dates go only with `events`, and only if asked for, so routers' lists of verdicts stay equal for a NOC.

## Options

| option | why not |
|---|---|
| Move dates with the clock, as 0.3.0 did | Built. A router cannot know of a step while it was down, nor which of two times was right |
| An entry for every verdict (argued) | One more write at every router just when a conviction waits for the disk, and nothing for older stores |
| Keep liftings and their verdicts among the records for a day (argued) | Records are offered to neighbours and walked for each change, and an author could pile up a day's versions |
| Only delete the old file (argued) | The upgrade would move each date by a disk write, and by 4 s for a record that was stored without one. So the first start moves the file into the store |

## What the first plan missed

- A renewal is a new record, so the record's date alone would have moved with each.
- 0.3.0 stored no date while sealing was suspended, which in a crowded mesh is often. The date no longer depends on that.
- Harm's dates still move with a step. A verdict without blame finds its victims by time, and would have lost them. So a date is stored with the clock's shift, and harm is matched by both readings.
- The old file must not be moved by a start with another mesh's files.
- An event is logged after its verdict's write, so it can be later than the end of a verdict that was replaced at once. `tally watch` allows a second for that.

## Cost

| | |
|---|---|
| disk | one small write that nothing waits for, when a verdict without blame ends |
| threads | one fewer |
| `spread` | leaves out the last router's write |
| a wrong clock | its dates stay. Failures and moves on the page keep theirs too, so one that spans a step is drawn too long or not at all |

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `incident.md`, "Dates":**

A router dates a verdict once, by the mesh's time, and stores that with its record. No restart, upgrade or step of the clock moves it, so a date that a wrong clock gave stays wrong.
If the clock went back while a verdict stood, its end can read earlier than its beginning, and `explain` says why (`clock_was_set_back` in JSON).

| what | is told |
|---|---|
| `convicted` and `accused`, also once pardoned or replaced | for good: the 1,024 gravest and latest that have ended |
| `lossy` and `unstable` | for a day after the end: the latest 256, and one spell of each |
| `congested`; failures and moves on the page | until the router restarts, or has logged 2,048 later events. The timeline says how far back it goes |

The log goes by the host's clock, and tells of a verdict after the write. `explain --run` has only the logs, so its dates are later by that write.
