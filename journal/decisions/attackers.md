# Which attackers won, and what changed

The attackers in `testbed/attack` hold real keys and were sharpened against the router's code. They were first run on a
21-router grid (`tests/attack/arena.h`), dropping 2% of a 200 packets/s stream. None ever got a correct router accused
or convicted. These got away with something else.

| attacker | how it won | change | after |
|---|---|---|---|
| `restart` | It really resets the link after each strike. A link that is down needs no excuse, and the detour runs through the same router. Three colluders were still harming when the 35 s run ended, at 0.9% loss: under the route watch's limit. Against all transit traffic, two were never left. | Every router avoids a link that failed three times in a minute. That alone took 10 to 15 s or did not finish, one link after another, so an ingress also leaves a route after three such losses in 15 s. | under 5 s for one to three routers; no verdict, by design |
| `alter` or `replace`, with `lie` | It was accused at once, but never convicted. The egress's trace was quicker than its report, so the ingress learned of the damage after the accusation and examined no one. | A damaged route that is already accused is examined. | convicted |
| `silence` by colluders | The first passes the trace on and the last swallows it, so the nearest correct router needed 7 or 11 occasions, and got one each 2.4 s: excluded after 17 s. With `equivocate`, `colluding-rewrite.yaml` at a fifth of its load took 16.6 s, against a limit of 10. | 4 occasions at any distance, counted more coarsely and acted on later for each link further on; up to three stamps are traced for each silence. That left 3 of 11 seeds of the scenario between 10.4 and 11.6 s. A thin victim's packets are now copied up to three times. | 11 of 11 seeds, worst 8.2 s |
| `congestion` on a busy link | The route watch moved a random quarter of all the route's customers, and then had no allowance left for the victim. In one seed the victim's flow was the last of four: 38.6 s. | Where one customer bears most of a route's loss, only its own account acts. | moved after 5.2 s in that seed |
| `late` | One late verdict on its own link each second: no router sealed any epoch. | See [epochs.md](epochs.md). | epochs are sealed again once its neighbours call it lossy |
| "busy" (found by reading) | A router may say that it has no budget to pass a trace on. A faulty asker can provoke that, so it was never held against anyone. | It counts once more than `f` askers have heard it equally often. Waiting for `f` + 3 different askers was tried first, and never fired on the grid. | lossy |
| age 0 (found by reading) | A delayer says that the stamp came from the future, and the link's crossing was then not timed. | It is timed: the true crossing can only have been longer. | lossy |

## Wrong guesses

- Lowering the 7 and 11 occasions got a correct link called `lossy` in one test. A router further from the excuse added
  up two paths that the nearer router counted apart; the wide margin had been hiding that. Occasions are now counted
  for each whole path.
- I took the stop in sealing to be inherent in agreeing without a quorum, and slowed the `late` attacker to a release
  every 8 s. It was not inherent, and the attacker is back to one a second.
- Colluders first shared the harm evenly. They do better if only those with an accomplice downstream strike.

## Who still wins something

- **`congestion` below the route watch's limit.** If the far end of the link is an accomplice, or the link really runs
  near its capacity, the loss notes are borne out and no trace is made. Up to 1.25% of a customer's packets can be
  dropped for good; [1.0% was measured](../runs/earlier-results/unpunished.md). Above that the customer is moved, but there is
  no verdict.
- **A dropper under `restart`** is left, but never excluded. Two strikes a minute on a link stay under both memories.
- **"Busy" to at most `f` ingresses.** They move their traffic, and there is no verdict.
- **A delay under half a second** is not noticed at all.
