# A router seals only by a history and a time that it is sure of

**Decision.** No history begins by itself: after a first start, or a reboot of every host, it takes one `tally resume`. And only a router's own host, or the operator, bears out the time.
Forwarding, detection and exclusion wait for neither. [The guide](../../docs/operate/maintenance.md#when-the-whole-mesh-has-been-down) says what to do.
This replaces the closed island of [whole-stores.md](whole-stores.md) as a way to begin a history, and the witnesses of [knowing-the-time.md](knowing-the-time.md).

## The problem

Two guesses were left, both from a head count, and each had a test that showed a wrong seal.

| a router guessed that | from | wrong when |
|---|---|---|
| nobody was left to ask | certified links, the size in its certificate, a date of founding, and its clock | all that it reached had the files of [an earlier mesh](../bugs/fixed/stale-mesh-size.md), or [disks and clocks had all gone back](../bugs/open/empty-disk-seals-twice.md) |
| the time was true | how many others said that they knew it | [a liar claimed the wrong time](../bugs/fixed/liar-moves-refuted-clocks.md) with which correct hosts had booted |

Both fixes had been tried and put aside, as they cost seals. But a missing seal costs only time, and a wrong one is a wrong answer.

## What each change gains by itself

| change | test | before | after |
|---|---|---|---|
| No history by itself | three routers come back with the files of a mesh that has since grown | `running` | `catching_up` |
| | four lose their disks and go back 20 s, with `require_ntp: false` | an epoch has 8 seals | 4, and 8 only after `tally resume` |
| The size from the mesh file | two of five, whose certificates say three | resumed | refused |
| | three of four, whose certificates say six | refused | resumed |
| Only the own host | three of nine boot a day ahead, and one claims that time | correct ones seal a day ahead too | only that one |
| | five of nine do | all 9 | only that one |

Deleted: the four obstacles to a history, the week of founding, `tally keygen --new-mesh`, the search for witnesses, the basis `VOUCHED`, and two flags of hearsay.

## Where the size comes from

`tally resume` needs a router's own socket, and the mesh file is on the operator's laptop.

| option | why it won or lost |
|---|---|
| Always demand the file | The install guide's plain `tally resume` would fail on a mesh that is all there |
| Without the file, go by the certificates | That is the bug |
| Without the file, demand a margin | A certificate's size is only within a factor of two of the truth, so even 639 of 640 would be too few |
| Write the size into each `tallyd.yaml` | Every router's files would change with each new router, and an old image would have an old figure all the same |
| **Without the file, only if no certified link leads to a router that is away** | That needs no size. The newest size that a router has seen can still refuse |

What is left is the operator's to see. Routers that all have old images of an earlier mesh are resumed by a plain word, which says how many routers it takes for the whole mesh.
And the word also stands for that one host's clock, so the command prints the time, and `--dry-run` does only that.

The size in certificates still counts in one place: routers that have their histories vouch again after a restart once over half of that many are joined.

## The cost

- One command after every host has rebooted. `TallymeshNeedsResume` fires a minute later. A restart of every `tallyd` is no reboot, so an upgrade needs none.
- A host without NTP needs its own word after each reboot and each step, or `require_ntp: false`. So does one whose time server disagrees with the mesh. Until then it does not advertise that it knows the time.
- On a line of 18 routers whose clocks were each 0.2 s ahead of the last, two routers that were 2.2 and 2.4 s from their hosts sealed again only after 50 and 90 s, when they had slewed to within 2 s.

## The rigs

Each rig has an operator, who gives the word when the deleted rule would have begun a history: no router has one, and one has heard all the others for Δ. So scenarios keep their timing.
The simulator and the lab also give it to a host without a synchronised clock, if the mesh's time is within Δ of the truth. Neither overrides a refusal. `has_operator` switches that off, for the tests of the wait itself.

## Wrong guesses

- **One word would do for a mesh without NTP.** It spread through the witnesses, so now it does not. Tests that resumed one router and expected nine to seal resume each.
- **The operator of a rig can wait until every router asks.** A router whose forged records all others refuse never asks.
- **An operator who checks the time to 2 s.** That left routers waiting which the deleted rule, at 3 s, had let seal.
