# Verdicts with no attacker

From `bench/calm.py`, in the simulator: 1000 router-hours on GEANT, whose links are sized to lose 1% in queues. About every 20 s a router
crashes or is drained, or a customer's traffic doubles. That made 2114 crashes. Each verdict is counted once for each time that it came,
by the most crashes that one of its routers had had in the ten minutes before.

| verdict | no crash | one | two | three or more |
| --- | --- | --- | --- | --- |
| `unstable` | 0 | 0 | 334 | 161 |
| `lossy` | 0 | 0 | 0 | 0 |
| `accused` | 0 | 0 | 0 | 0 |
| `convicted` | 0 | 0 | 0 | 0 |

At ecfe6ee. The aim was no `unstable` before a third failure, and it is missed. A second failure within 70 s gives a verdict on purpose: a router that blacks out
for 1 s in every 30 drops over 2%, and must be excluded within 60 s, before its third blackout.
