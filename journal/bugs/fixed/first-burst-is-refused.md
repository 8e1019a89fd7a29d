# first-burst-is-refused: with a control thread, a first burst lost up to 87% as "no route"

**State:** fixed.

**Found by.** A tester, on real routers.

**How it showed.** A burst of 2,000 packets lost 256 to 1,744 if it was the first to its egress, or the first after a quiet second in which the map had changed anywhere. With `threads: 1` it lost none.

**Cause.** The worker held 256 packets for the answer to a miss, and refused the rest, while it went on reading the device. It also refused those that had waited for a second.
The same mistake stood at the lease: packets that had been read when it ran out were refused, 1 to 8 at a time.

**Fix.** The worker refuses no packet for the control plane's sake. While its hold is full, or it has no lease, `Router::wants_packets` is false, and the host leaves packets in the device's queue. What the host has read already is taken.
That queue is no sign of a full processor, so `EarlyDrop` does not count it. A held packet is not offered for shedding a second time, and only its own egress's answer releases it.

Two other ways were weighed, and not built. An idle route that still works could serve meanwhile, but it may cross a drained router or a suspect, and its flow would then change its way after the first packets. A larger hold would only move the limit, and is emptied while the worker stands still.

**Test.** `ThePlanesApartOnSeed` plays random meshes with the planes together and apart, with bursts after idleness, and asks for the same packets at the same routers in the same order. All its 12 seeds failed before, and 299 pass now.
It has perfect wires and no attacker, since a run with those takes another course when anything comes a tick later.
`test_a_first_burst_waits_for_its_route_in_the_devices_queue` shows the daemon's side, with one thread for packets and with two. `AWorkerWithoutALease.RefusesNoPacketThatItsHostHasReadAlready` has the lease.
`AWorkerApart.HoldsOnlyAFewPacketsAndNotForLongAndCountsTheRest` asked for the refusals, and now has its opposite in its place.

**Tried by a tester.** On real routers, with four cold egresses beside a flow of 40,000 packets/s: a dead egress, reloads, two threads for packets and a control thread at nice 19 lost nothing that could be delivered, and the hold never stayed full.
A stall of the control thread did: see [cold-burst-stops-a-busy-flow](cold-burst-stops-a-busy-flow.md). A second reader found the changed tests sound: the old ones asked for the bug, or for rules that are gone, and the simulator's customers wait only with the planes apart.

**Cost.** While the hold is full, the ingress's other customers wait, and lose packets if 4,096 come in that time. With the planes together, the records of 60 random scenarios are the same as before.

No slowing of the packet's path could be measured. Two routers on three cores of a busy EPYC host, built without the profile, carried 200,000 packets/s of 200 bytes. Old and new ran in turn, three times. This is the CPU time for each packet, in ns, with the kernel's:

| | ingress, before | after | egress, before | after |
|---|---|---|---|---|
| one thread | 2,437 to 2,585 | 2,350 to 2,460 | 4,856 to 4,991 | 4,944 to 4,988 |
| with a control thread | 2,364 to 2,576 | 2,248 to 2,478 | 5,812 to 5,978 | 4,223 to 5,702 |

`bench_relay router --sizes 64 --pairs 1`, run likewise, gave 1.84, 1.93 and 2.49 million packets/s before, and 1.90, 1.98 and 2.05 after. The relay was busy only half of the time, and the host's noise would hide a change of a few percent.
