# Trying to break trains, fast reroute and the new store

A second reader, who wrote none of that code, ran plain `tallyd` in network namespaces, and `tally lab`, on two cores of a busy machine.
Most meshes had five routers, with a bridge in user space as one of their wires. The load was 15 to 30 Mbit/s of TCP and a few thousand numbered UDP packets a second,
of mixed sizes and both ways. Each UDP packet was checked for its bytes, its flow and its order. None came altered, twice or to the wrong socket, no correct router was blamed, and none crashed.

## What broke

**A link that failed while it gave up a train never came back, if there was another way.** Such a link is held until a probe as large as what it lost has crossed.
That size was the whole train's, 50,200 bytes in the test, so the probe could not be sent. It showed when a loaded wire began to lose datagrams of over 1,300 bytes, and was mended 4 s later.
With that MTU from the start, the link never failed.

The probe is now as large as one piece, and no larger than the link would now send. So the link also returns, with small datagrams, if the wire stays narrow.
Both take under 10 s on real processes. The tests are `ALinkThatFailedOfLostTrains`.

## What held

| tried | result |
|---|---|
| 10% duplicates and reordering, with replays; 5% damaged or cut copies sent ahead; flipped bits; 0.2% loss; 60% loss for 4 s; a mix without offloads | nothing lost or reordered |
| 60 ms of sudden jitter | one reroute, nothing lost, and reordering only in that second |
| the wire to one neighbour choked, and then down | the other neighbour, on the same socket, lost nothing |
| 2.1 Gbit/s of TCP past a translated port, with a pause, a reload, `--check` and a crash | no verdict; gaps of at most 0.15 s |
| six attackers that harm 2% of one customer, in labs of 11 routers with 1,400-byte datagrams | The three that lie (drop, alter, duplicate) were convicted in 0.5 to 1.1 s. Those that plead the wire or keep silent were `lossy` after 17 s, and the one that pleads restarts had a link `unstable` after 2 s |
| 24 single faults of 0.05 to 2 s: pause, crash, and a cut of either way | no verdict; gaps of 20 to 80 ms; reordering only in the fault's second |
| six runs of about 25 such faults in a minute | only `unstable`, and always with a router that had faults |
| SIGKILL as a conviction was announced, then a cut or deleted log, or a garbled `commits` | 16 of 16 routers had it when started alone |
| stores of 0.1.0 with a conviction, left by SIGKILL | 5 of 5 had it, with no alarm |
| a roster that is cut, empty, a folder or another mesh's | an alarm, and the router works |
| a roster from before or after a router got a new key | the router works |
| 180 flushes and loads of the ruleset in 12 s, then 300,000 set elements | nothing lost; a gap of 0.25 s |

## Seen, and left

- The first run of that last row lost 2.3%. A lab of 640 routers had the same cores then, and the host's drops were not recorded, so the cause is not known.
- Once every way has an `unstable` link there is no backup, as the manual says. Gaps were then up to 1.1 s.
- With 8,972-byte datagrams in fragments, a wire that began to lose the large fragments got a `lossy` segment. The receiver's other link, which was sound, failed once too.
  The guess, not checked, is that the kernel's memory for fragments was full.
- `tallyd --check` does not read the roster.

Not tried: a neighbour with valid keys that makes up pieces or notices, loss of power, a crash between appended admissions, a roster once a pardon is in force,
links over IPv6, and hosts with several addresses on one wire.
