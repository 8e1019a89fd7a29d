# A test bed that can lose

The first version passed its own tests and was beaten by one router in several ways. This page is about why the tests
had not seen that, and what they do now.

## The problem

- **The attackers were polite.** They used the router's own queue, so none could send more than a correct router, and
  none sent junk. Every table and budget had been tested against traffic that respected it.
- **The checks looked away.** Promise 2 was not checked under `congestion` or `restart`, nor on a route with a compromised
  end. Lasting loss was not checked once any link had a capacity. "Announced before stored" could not fail, since one
  function logged both.
- **The suite threw dice.** It drew 136 fresh scenarios, and failed about one run in six on the known misses. A red
  suite said nothing about the change that was being tested.

## Attackers, and what each did to the old router

Each ran against the first version's core, with nothing changed but two seams for the attacker: sending past its own
queue, and choosing its own routes. All are on `ladder.yaml`, in the simulator.

| attacker | scenario | the first version |
|---|---|---|
| `hog` | `hog.yaml` | convicted in 0.45 s, and then a stream lost 48% to the end, with 8 s outages |
| `provoke`, `interrogate` | `siege.yaml` | four sound links and a sound router `lossy` within 2.2 s |
| `congestion`, with junk | `needle.yaml` | all of one flow lost for 70 s; no verdict, no move |
| `mute` | `quiet-ends.yaml` | 3% lost for 70 s; no verdict |
| `delay` | `out-of-order.yaml` | 9.4% reordered for 80 s; no verdict, no move |
| `shuffle` | 20,000 packets/s, `rate: 1` | 5.4% lost to the end, reported as arrived |
| a blackout of 1.7 s every 64 s | `restart`, `on_s: 1.7, off_s: 62.3` | five blackouts in 258 s; no verdict, and the victim came back each time |

`interrogate` stalls a router only as a real process, since the simulator charges no time for searching a log. We did
not run it against the old router in the lab. `greed`, `hoard`, and the parts of `frame`, `flood` and `lie` that use
summaries and slots have no old mechanism to beat.

Three wrong guesses, each of which made an attacker weaker:

- **The first blinker swallowed every trace**, and had four links called `lossy` in 4 s by neighbours that had seen no
  failure. It wins only if it plays dead just while the blackout lasts, and then resets every link on which someone waited.
- **The first interrogator got itself accused.** Its repeated junk reached an egress, which asked where it came from, and
  the attacker's own log denied it. An attacker now owns up to whatever came in its name.
- **Junk that keeps a link full can drive the victim off it.** Two scenarios that had failed began to pass when the
  `congestion` cover gained it. Both kinds are kept (`ballast: false`), and the kept scenarios use the one that found them.

A hog cannot tell which junk its neighbours still forward, and a mixture would dilute the kind that works. So it gives
each kind all of its links for 4 s in turn, which is longer than any scenario's limit on outages.

Payloads are encrypted, so an attacker is told whose packet it holds by an oracle that has the lab's keys. The oracle gives
the same answer for a copy as for its original.

## The gate

`scripts/test` runs 136 fixed seeds, and every scenario that ever failed as a file, since a seed means something else once
the generator changes. `tests/sim/expected-failures.txt` names those that are still open, and the suite fails if one of
them holds. `scripts/soak` draws fresh seeds, and puts what fails among the files. libFuzzer has fixed dice too, though it
runs for a fixed time, and so gets further on a faster machine.

## The checks

| was | is |
|---|---|
| No exclusion was owed under `congestion` or `restart`, behind another attacker, or on a route with a compromised end | It is owed wherever a correct router stands on each side of the attacker |
| Nothing was owed for delay, or to the victim of an attacker that strikes only at a full queue | A victim that is held for 200 ms must leave if it can. An attacker that picks its moments is judged by the share that it really harmed |
| Lasting loss was checked only without capacities | Also where a sound path is under 70% full at everyone's peak |
| `stored` and `announced` were logged together | On the disk's word, and as the record goes onto a link. The planted early announcement now fails any run with a verdict; before, it took a crash within milliseconds, and seed 455 |
| The fair share loaded the whole mesh for each stream and second | Once for each state of the mesh. With 14 starving streams on Harrowgate the old judge was stopped after minutes, and the new takes seconds |
| `tally lab down` counted the packets in flight as lost | The senders stop a second before the routers |

The first rule for "has room" forgot that packets come at random: on a link of 350 kbit/s, whose queue holds two large
packets, a load of 70% loses 2%. It now leaves room for three standard deviations.

## The bound on routing

`bench/fluid.py` finds the least loss of any routing: a multicommodity flow, with a variable for each ingress and link.
HiGHS solves that exactly on the small maps. Sprint has 600,000 variables and Harrowgate 11 million.

| method | Sprint without its hub |
|---|---|
| Dantzig-Wolfe, with a tree for a column (7ae8bd7) | the second master program had not finished after 38 s |
| multipliers, with a Frank-Wolfe step for all ingresses at once | between 6.2% and 16.6%, in 12 s: large ingresses swing from link to link |
| multipliers, with a line search for each ingress | between 13.2% and 13.4%, in 13 s |

The lower figure needs no trust in the method: any prices on the links give a valid bound. On GEANT it comes within 0.05
points of the exact optimum. `bench/bound.py` gives a run's streams their max-min fair shares under the best routing, which is
the proof to bring before saying that a check asks too much.

## What the new test bed found in the second design

| what went wrong | the rule | mended by |
|---|---|---|
| On links of 120 kbit/s, traces and grants backed the control stream up for seconds, and epochs split | Records must cross the mesh within 3 s | The stream has lanes: flooded messages first, then summaries, then the rest |
| `provoke` and `frame` had sound links called `lossy` in 8 of 300 runs | A liar can only hurt paths through itself | No excuse is held against a link any more |
| After a pardon, grants cited requests under the dead key, and were rejected. The next router then refused reserved packets, and a sound segment became `lossy` | No router may admit what a later one will refuse | A pardoned ingress's reservations are forgotten, and one unknown rival no longer spoils later grants |
| On links of 90 kbit/s, reserved packets and control together overfilled the link. Packets expired, and sound segments became `lossy` | No correct queue loses a reserved packet | 6,000 bytes a second of each link cannot be reserved. Of 12 failing scenarios, 7 then held and none had a sound segment excluded |

For the last we first blamed the size of the control stream's chunks, one of which could hold such a link for 0.7 s. Smaller
chunks changed nothing: 18 failures against 21 in 1,500 runs, and 22 against 21 in 800 without attackers.

Three checks were wrong, and failed a run before they were changed. A shorter accusation replaces a longer one, as a conviction does.
A burst of loss that silences a link is a fault. And one blackout after a minute's rest is not loss that goes on.
One was loosened by argument: a victim need not leave its attacker for a sound path that would lose twice as much.
[A review](../runs/check-review.md) narrowed that to harm that passes for congestion.

**Not mended.** An attacker that calls its drops congestion, and spreads them over all the thin routes of a link that is really
full, could stay unexcluded for more than 60 s (`seed-16000701`, `seed-5000426`); that is [now rare](thin-routes-and-control.md). And [a search](../runs/earlier-results/unpunished.md) finds that rare
blackouts take up to 5% of a customer that has no other way, and 1.6% of one that has, with no verdict.
