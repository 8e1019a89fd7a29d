# An accusation that is dated back spoils only the epochs that it adds

## The problem

`late-and-cut-off.yaml` failed "sealed no epoch of the last 20 s" on 4 of 40 draws, its own among them.

Nobody signs an accusation's epoch, and the earliest counts. The `late` attacker hands each new accusation back about once a second, each time dated one second earlier.
Every such repeat spoilt all epochs from its date to its arrival. In draw 5, r2 held an accusation from second 61, for epoch 65. Repeats came until second 71, and it skipped epochs 50 to 70.
Yet the accusation had counted for 65 to 70 all along. Complaints came too late to help: they save only later epochs, and the next accusation is another source.

## The rule

A repeat is late only for the epochs before the date that the router held. For the others it has the same accusations with or without the repeat.
If the first copy was late, that is still noted by itself. So two routers that seal an epoch still count the same records for it, though perhaps with different dates.

A date can reach the seal in two ways. In both, a repeat is late as any other record:

- The repeat has other certificates, which give a router another name.
- Two records in force give one router two names, or two routers one. Then their order by date decides the ids: `ExcludedSet::rests_on_dates`.

Complaints still count a repeat as late for every epoch. So they come exactly as before, and a source with many accusations is still deferred.

## What it gains

| | before | after |
|---|---|---|
| `late-and-cut-off.yaml`, draws 0 to 39 | 4 fail | none |
| 400 random scenarios from seed 7110000 | 3 fail | 2 |

The records of 380 of those 400 are the same to the byte. The other 20 all have a `late` attacker. The tests are `AnAccusationThatIsDatedBack.*`.
`model/epochs.pml` has no dates within a record. It already lets a router seal after a late copy of what it holds.

## What is left

- **A new accusation every 15 s or so, each dated back,** still stops the sealing for as long as they come: seed 7110049. That is [late-author](../bugs/open/late-author.md).
  Each spoils the open epochs before its first date, and a router cannot tell the repeat from a record that has been 20 s on its way.
  A lower bound on the date, from the times in the signed summaries, might end that. It was not built: it must survive clocks that go back, and two accusations of one segment have different summaries.
- **Seeds 8200012, 8200017, 8200064 and 7110241** fail the same check for another cause, and hold with `operator_resumes: true`. In the first three every host has rebooted, and an attacker keeps routers away: [waits-for-the-operator](../bugs/open/waits-for-the-operator.md).
  In the last, a router has refused forged records from two of its three neighbours, and its alarm asks for `tally resume`.
