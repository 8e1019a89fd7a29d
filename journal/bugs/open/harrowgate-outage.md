# harrowgate-outage: in Harrowgate a stream gets under half for 2 or 3 s

**State:** not reached. What is left is [victim-in-a-cascade](victim-in-a-cascade.md).

The scenario allows 1 s. [Two runs of three](../../runs/last-check-0.4.0-speed.md) missed that at 640 processes, where 0d33c3a5 met it on all three seeds. Their records were not kept, and it has not been bisected.
A tester's three runs had 1, 2 and 2 s. In each the victim got 20 to 35% of its packets in the second after its attacker's first harm, which was 2%. So it is probably a victim that looks for a way.
