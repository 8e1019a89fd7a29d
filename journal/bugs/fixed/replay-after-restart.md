# replay-after-restart: an egress that had restarted delivered packets a second time

**State:** fixed. [The packet key now includes the egress's boot](../../decisions/egress-boot.md), which replaces all that follows. Both expected failures pass.

**How it showed.** A router in transit tapes ten packets, and sends them again 0.6 s after the egress has restarted. All ten were delivered twice.

**Cause.** The egress ticks numbers off in memory only, and a packet lives for 1 to 3 s.

**Fix.** It drops what was stamped before it booted, as `maybe_replayed`. A first form did so at every boot, and a new mesh whose clocks were 0.2 s apart lost its first packets.
So it does not if its disk is empty and no neighbour has [a history](../open/empty-pair-votes.md).

**What is left.** A stamp that is later than the boot passes: if the clocks were set back at the restart, or the ingress's clock is ahead by more than the egress was down.
To refuse 3 s more would close only the second, and cost that outage at each restart. The lead is to derive the packets' key from the egress's boot id too, which ingresses would have to learn first. Not tried:
packets under the old key would then count as forged, and open inquiries after every restart, unless the format tells the two apart.

**Tried.** Dropping the exception for a new mesh. The test with the lying neighbour then holds. But every new mesh whose clocks differ loses its first packets, with no fault near: `seed-3565130946` lost 4 of 50, which breaks promise 5,
and `ClocksThatAreFarOffAndBeingSlewed.PassForNoDelay` moved routes. That takes no attacker, and the duplicate takes an attacker and a lost disk, so it was not kept.
A lead: grant the exception only for an ingress whose own advertisement is recent, and says that it has just found the mesh new.

Refusing every stamp up to the last epoch that the disk has as spent. That alone let all ten through, as seals lag. With 4 s more none came twice after the clocks went back by 10 s, if the disks were kept.
But new packets bear the same stamps: that egress delivered nothing for 13 to 16 s, and for 3 to 6 s after every plain restart, where it takes 0.4 s. That breaks promise 5 with no attacker, so it was not kept. With empty disks, as in the test, all ten still came twice.
Such an egress has nothing by which to tell a taped packet from a new one, unless packets carry something that it has drawn since its boot, which is a new format.

**Test.** `ATapedPacket.IsNotDeliveredAgainAfterTheEgressRestarts` fails without the fix. `...RestartsWithItsClockSetBack` is the expected failure.

**Cost.** After a restart, an ingress whose clock is behind the egress's by more than a link takes to come up loses its packets for the difference.

**Second reader.** The exception for a new mesh rests on the neighbours' word. A router that tapes packets, and is the only one to answer an empty disk in time, can deny the history: all ten came twice. That is a second expected failure, `...ToAnEmptyDiskThatIsToldThatTheMeshIsNew`.
To drop the exception would close it, at the price that made it necessary. By reading, nobody but the ingress can make an egress refuse a packet that was stamped after its boot, unless the clocks go back.
