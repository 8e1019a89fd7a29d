# The last router to hear of blame

**The problem.** As 640 processes on full cores, blame reached half of the routers in 0.1 s, and the last in 1.8. That was most of the main job's time.
The last were always small edge routers. They had shed all but the 2,000 packets a second that were always spared, still needed 2% of a core, and for seconds got 1%.
One took 1.3 s over a single turn of 13 ms, and only then saw that its disk had stored the record.

**The method.** `bench/costs.py --seed 2647` for 31 or 32 s on 32 quiet cores of an EPYC of family 25, in three sittings, with [switches](starved-routers.patch).
Every run was short of CPU, and every run is here. The second and third sittings had [a cheaper router](compiler.md). A run is too short to judge the bypass, and "-" was not named by its end.

- *Slow N:* shed traffic is taken back N times as slowly as it is shed.
- *Spare N:* packets a second that are never shed.
- *Disk:* a late router waits for its disk, and obeys a record, before it goes on with its turn.
- *Weights:* the lab gives edge routers a larger share of the cores, in four ways.

| | blame reaches all, median s | excluded, s | named, s | lost, % | packets/s |
|---|---|---|---|---|---|
| **1.** as it was | 2.3; 1.8; 2.9 | 4.0; 2.9; 6.2 | 6.6; 4.8; - | 32; 22; 30 | 10,600; 13,400; 11,000 |
| spare 300 | 2.1 | 3.0 | 4.0 | 19 | 14,400 |
| disk | 1.5 | 3.9 | 7.0 | 23 | 12,800 |
| slow 8 | 1.3 | 1.1 | - | 41 | 11,000 |
| slow 8, shedding from 30 ms | 1.7 | 2.7 | 3.9 | 48 | 9,600 |
| weights 1; 2; 4 | 1.6; 1.6; 1.4 | 2.3; 3.4; 2.3 | 4.0; -; 5.5 | 28; 21; 28 | 12,400; 14,900; 14,000 |
| slow 8, spare 300, disk, weights 2 | 0.4 | 0.6 | 3.0 | 54 | 9,100 |
| slow 8 from 30 ms, spare 1,000, disk, weights 3 | 0.6 | 1.1 | - | 60 | 7,800 |
| **2.** as it was | 1.5; 1.4 | 2.4; 1.9 | 5.8; 4.4 | 14; 12 | 15,400; 16,000 |
| turns of 40 ms | 2.3 | 3.1 | 6.6 | 11 | 15,900 |
| and disk, weights 2 | 0.9 | 4.4 | 6.1 | 20 | 15,000 |
| spare 300, disk, weights 2 | 1.3 | 4.8 | 6.9 | 29 | 13,200 |
| and slow 3, in turns of 20; 30; 40 ms | 0.9; 0.5; 0.5 | 1.6; 1.2; 0.9 | 4.1; 3.6; 3.2 | 31; 27; 26 | 13,400; 14,200; 14,200 |
| or slow 8 from 70 ms; slow 16 from 100 ms | 0.6; 0.6 | 1.4; 1.0 | 4.3; 3.1 | 39; 36 | 11,900; 12,500 |
| slow 3, disk, weights 2 | 0.6 | 1.7 | 3.4 | 30 | 13,400 |
| slow 3, spare 300, disk | 0.6 | 0.7 | 3.1 | 23 | 14,700 |
| **3.** as it was | 1.9; 1.7 | 3.2; 2.0 | -; 4.8 | 18; 10 | 14,500; 16,500 |
| spare 700, disk | 1.1 | 2.2 | 5.1 | 10 | 16,600 |
| slow 3, disk | 1.1; 1.1 | 1.7; 1.5 | 3.4; 4.4 | 20; 17 | 15,000; 15,900 |
| slow 3, spare 700 | 1.3; 0.8 | 1.4; 1.4 | 4.3; 4.6 | 22; 15 | 14,900; 16,200 |
| slow 2, spare 700, disk | 1.1; 0.9 | 2.2; 1.2 | 3.6; - | 21; 16 | 14,800; 15,900 |
| **slow 3, spare 700, disk** | 0.9; 1.0 | **1.1; 1.0** | 3.3; 3.9 | 22; 18 | 14,900; 15,500 |
| slow 3, spare 300, disk | 0.8 | 1.1 | 5.0 | 26 | 14,000 |

**The decision** is the bold row. It is a trade: on a machine that is short of CPU, attackers are excluded in under half the time, and about 7% more of all packets are lost.
Detection goes first. A router with CPU to spare does none of this. Part of the added loss was there before, uncounted, as a stalled lab router offers fewer packets: those carried fell by only 2%.

**Wrong guesses.**

- That the lab's weights were at fault. Every change of them moved the wait to transit routers, which cannot shed, and lost more.
- That turns of 40 ms would save much. They saved about 5%.
- That to shed early would leave cores idle. At 7,800 packets/s the routers still took 27 of them. Summaries, reports and cold caches cost nearly the same at any load.

**Not built:** a second socket, by which blame would wake a router and overtake its data. The lab's wires deliver only once a turn, so it could not have been measured honestly.

**A second reader** found that slow re-admission holds a router down whose waits are of others' making. A plain `tallyd` with 12,000 packets a second was stopped for 60 ms in every 180, and shed nothing.
After 1.5 s of worse stalls it shed 80% for all the 24 s that were tried, where it used to recover within 8. So only a router with `batch_ms` now takes traffic back slowly. For those the trap remains.

**After those runs** the wait for the disk got a ration of 0.2 s and 2% of the time. A second reader saw that one wait makes the next turn late, so that a slow disk could make a router shed.

**A second reader** of that change found the edited case of `overload_test.cc` as strict for a shared core: its workload and limits are the same. For a core of its own, a new case demands full recovery instead.
