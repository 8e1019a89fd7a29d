# Are the attack tests still strict?

The author of `tests/attack/matrix_test.cc` changed it after failures, before its first commit. A reader who wrote
neither it nor the routers compared each change with the promises, and ran the same arena through `tally sim run` with
the change undone (at f496ff0; the attacks at 0.5 s at afaf531). No test was edited.

| change | verdict |
|---|---|
| No verdict for `restart` | **As strict as the rules, but not as promise 2.** A link that goes down earns no blame, and the test still demands a bypass in 5 s. But it always has a free way round: see below. |
| No verdict for colluding `congestion` | Allowed by the rules, but **looser than the routers need**. All 12 cells get a verdict within 7.7 s, so the test would miss its loss. |
| 14 s, not 5, for those colluders | Within the rule's 30 s, but **no longer needed**: all 12 cells are bypassed in 0.3 s. It can go back to 5. |
| The attack starts at 6 s, not 3 | Within the promises, but **it skips the routers' weakest moment**. At 3 s, 18 cells of drops still pass. Three colluders that misroute then get no verdict. At 0.5 s, `wire`, `congestion` and two under `silence` lose the traffic in 2.2 s and get no verdict, and `restart` harms for 6.4 s. An early start deserves cells of its own. |
| A narrower link in the full-link test | The limit (under 2%, 30 s on) is the rule's, but **the test is next to empty**. At 0.6 Mbit/s the attacker harms one packet, and at 0.5, 0.55 and from 0.65 up none. It shows that a stream leaves a link too small for it, not that an attacker cannot hide in a queue. |

`restarts-on-the-only-path.yaml` **passes by exemption, not by luck**: 40 other seeds pass too, some without any lull of
5 s. It demands nothing of promise 2. The attacker harms for 75 s with no verdict, its victim gets 2,695 of 4,000 packets,
and `check-run` reports a miss. No better path exists, so the rule on excuses holds; promise 2 does not, nor does much of
promise 5, since the hub stays unsuspected. `streams-in-step.yaml` misses likewise, and
[has another path](random-simulation.md).

Both limits for colluding `congestion` have since been restored. In the full-link test, other ongoing flows now keep the
queue full, and under `congestion` the attacker harms 23 packets at a rate of 5% and 109 at 50% before the stream leaves.
