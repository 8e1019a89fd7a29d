# lossy-hubs: in a large, busy mesh under attack, sound segments through its hubs become `lossy`

**State:** tried and failed.
**Known issue:** In a mesh of 640 routers with full links, wires that lose 1% and several attackers, some 200 sound segments can become `lossy` from a minute after the attack began, and a victim can take 12 s to leave.

**How it showed.** The acceptance scenario `excuses` misses two limits: 198 sound segments are `lossy`, where none may be, and `bypass_s` is 12.4 against 10. The checks of the five promises hold, and nobody is blamed.
It held at `077908e`, so a later fix caused this.

**Cause.** It takes [shunning](bug-congestion-excuse.md), but how that leads to debits was not traced. The attackers' own segments are excluded by second 48. From second 77 on come verdicts on segments through a few hubs, mostly "it loses 2% of its packets, overflow included" and "too many of its packets are not confirmed".
By then some 300 routers are `congested`. Shunning also keeps all traffic off the routers inside each `lossy` segment, and so may feed on itself.

**Tried.** One run each, as a run takes an hour of one core.

| code | sound, but `lossy` | `bypass_s` |
|---|---|---|
| as it is | 198 | 12.4 |
| with shunning switched off | 0 | 65.7 |
| from before shunning, with the [new sharing of links](bug-false-victims.md) | 0 | 70.8 |

So to undo shunning alone would leave a victim with its attacker for over a minute. That regression came earlier, probably with the new sharing. The two are to be mended or undone together.

**Test.** `excuses` is among the `MISSES` of `tests/acceptance/test_scenarios.py`: it is expected to fail by those two limits, and by no other check.
