# lost-trains-stop-tcp: UDP offloads that lose datagrams had no fallback

**State:** fixed.

**How it showed.** Found by a tester, with a filter in the place of a kernel or card that takes a train and spoils it. TCP got 0 to 2 kbit/s, sound links became `lossy` or `unstable`, and the alarm blamed the wire.

**Cause.** A train was split only if the kernel refused it. Repairs left in trains too, and size probes singly, so they passed.

**Fix.** A link that needs repairs gets [a trial](../../../src/daemon/net/train_trial.h): two probes as a train, and two singly. If only the single ones are answered, that neighbour gets no trains.
Repairs are looked for every 20 ms, so the fallback comes before any datagram is given up. The alarm and the fault `offload` wait for twelve such trials in a row.

The fault may as well be the receiver's GRO, which joins what was sent singly. It does not join datagrams whose hop limits differ, so in the fallback every second one has a hop less.

| weighed | why not |
|---|---|
| The receiver switches GRO off when it sees such a trial | GRO is the whole socket's, so one lying neighbour could slow every link |
| Stop trains at any repair, until a trial passes | A long, fast link with rare losses would go without them for a tenth of the time |
| A trial every 100 ms while trains flow | 250 kbit/s on every busy link, also a sound one |
| Send only repairs singly | Every packet would wait for its repair, and the wire would still be `lossy` |

**What is left.** A host that spoils only trains of over two datagrams, or only some trains, passes the trial, and looks like a bad wire. Kernels from before mid-2024 may join datagrams whatever their hop limits. The TUN device's offloads have no trial.

**Test.** [test_spoiled_datagrams.py](../../../tests/e2e/test_spoiled_datagrams.py): trains that are refused, lost in silence, lost from the middle of a transfer, and joined and lost by the receiver, over both families.
All fail with the programs of 6ca0de75. [train_trial_test.cc](../../../tests/daemon/train_trial_test.cc) has a day on a wire that loses a fifth, with no alarm.

**Cost.** 3.2 KB a second on a link that both sends trains and needs repairs. A trial that fails by chance costs a round trip without trains. One entry of a hash set is touched for each train.

**A suspicion that was wrong.** The play `uncertified` of `promise-check` gave `lossy` in 3 of 13 runs, and in 0 of 12 with 0.3.0. The trials' probes, which go outside a link's pace, were suspected.
More runs made that 3 of 23 against 1 of 22. With 30 meshes on six cores, it came in 7 of 10 runs as built, 6 of 10 with trials up to 32 s apart, and 6 of 10 with none. So it follows the load, and not the trials.
