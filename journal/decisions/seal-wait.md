# A seal waits 20 s

## The problem

A router sealed epoch T at T + 3 s. Where a record took longer than that to cross the mesh, connected routers sealed different sets: [slower-than-delta](../bugs/fixed/slower-than-delta.md).
Two guesses stood in for the missing time. One read the crossing time from the map, and one stopped the sealing at a router that lagged. Neither could see a delay elsewhere that had only just begun.

Nothing that forwards or detects waits for a seal. So a late seal costs only time, and a wrong one breaks promise 4.

## Options

| option | result |
|---|---|
| Records are late sooner, by what the map shows | Was in use. One epoch in dispute when the links of a line of 24 turn slow just before a record |
| The same, with 0.75 s for every hop | No dispute, but a line of 24 with a verdict every 10 s sealed 0 epochs of 70 |
| **The same test of lateness, and a wait of 20 s** | No dispute on lines that take 7 s and 18 s to cross. A prototype sealed all 101 epochs of that busy line |

20 s allow for 26 links in a row at 0.75 s, the slowest that come up. The map's crossing time has no part in sealing any more.

## What had to change with it

- **Complaints look ahead.** A router weighed lateness when an epoch fell due. With the prototype's 21 forgiven epochs, the first complaint would come about 39 s after a record that is 3 s late, and it saves only epochs that have yet to begin.
  So a router looks at the epoch of 3 s ago, as before, and complains as soon as it did.
- **Spoilt epochs are counted in full.** Seen that way, one record every 21 s would seem to spoil a fifth of the epochs, which is allowed, while it spoils all. A second budget counts the open epochs that it reaches back to.
- **A complaint stands for 4`f` minutes,** and not `f`. A source's first late record is forgiven, and the second draws complaints. Together they spoil about 46 epochs, where it was 13. The share of a fifth stays.
- **A clock that is behind its own seals** is put on by whole minutes, to the time that the mesh had reached. That is 20 s past the last spent epoch. Without those, `AMeshThatGoesBackTwelveMinutesAndKeepsOneDisk` landed a minute short, and never sealed again.
- **`tally agree`** compares what routers obey now, so it is as quick as it was. After a partition, both sides would have shown their last, different seals for 21 s. It passes over a seal that its router has taken back (`seal_superseded`).
- **`seals_from`** in the status shows that a router has begun, 21 s before its first seal does.

## The guard against lag

It had two parts. A router that lagged sealed nothing for 7 s after it had stored a record, since a mesh that is short of CPU may take 10 s to carry one. The wait covers that twice over, so this part is gone.

The other stopped the sealing in a storm, at a router that lagged or had a slow neighbour. It cannot go: records may queue for as long as that lasts, and no wait bounds it.
But each stop now voids 21 epochs. So it begins only once that state has lasted 10 s, which leaves the other 10 s for the crossing.

## Weighed, and not built

After a start or a stall, a router could still seal the epochs that were open before it. That would keep the gap at 4 s. But it may hold a record that it has not passed on, which then needs the whole wait to cross. It would take a second rule, for a gain in time only.

## Cost

- Seals come 17 s later. The first comes 21 s after a start or a stall, and the epochs that were open then go unsealed. A router that stalls every 20 s seals nothing.
- One late record spoils up to 21 epochs, as does the end of a partition that brings one.
- A correct source that is deferred stays so four times as long. Routing obeys it all the while.
- Records of a dead key are stored for 21 s after its pardon's epoch, and not 4, as they count for the open epochs before it. Routing obeys none of them.
- A lifting that no conviction has used is spent 17 s later.
- Simulated and lab runs go on for 17 s without traffic. The simulator then runs each router every 20 ms only.
  The 3 s run of `test_work.py`, on which that weighs most, counts 12,310 instructions for each packet and hop, against 11,250 for the last release. Other changes are in that too.

## A regression that the outside check found

Row 18 broke in the play `liars`. Three routers that had lost their disks were handed an old accusation when a pardon ended the conviction that had replaced it. It was late, so they skipped all 20 open epochs, and one went 44 s without a seal.
Such a record can change no set before that pardon's epoch, and is now late only from there. See `Ledger.SealsAsOneThatHadAReplacedAccusationAllAlongIfAPardonBringsIt`, which also has the pardon of a witness.
A second reader found no way, by reading, to two different whole seals. Only a pardon can end the blame that replaces it. One that is held is taken into account, and one that comes later is late itself, unless both were in time.
That reader also found `test_lab_hosts.py` as strict as it can stay: only `epoch` and `superseded` events get the 17 s more.

## What random runs show of the cost

Of 1,000 fresh scenarios from seed 7110000, eight fail, and each only because some router sealed nothing in the last 20 s. None blames a correct router or disputes an epoch. Three of the eight fail with 0.3.0 too.
Four of the others have a liar that sends late records, each of which now spoils 21 epochs: 7110049, 7110331, 7110446 and 7110677. The second holds on six other seeds. In 7110517 all disks are lost, and the mesh [waits for the operator](the-operators-word.md).
The check was not changed. See [late-author](../bugs/open/late-author.md), and [an accusation that is dated back](dated-back.md) for what became of them.

Two recorded scenarios failed for another cause: see [fragile limits](fragile-limits.md).
