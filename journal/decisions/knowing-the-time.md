# Knowing the time

**The problem.** The [clock vote](clocks.md) counted only routers. Testers moved whole meshes of synchronised hosts with [one wrong clock](../bugs/fixed/one-clock-moves-the-mesh.md), or [a core that rebooted](../bugs/fixed/rebooted-core-moves-the-mesh.md).
The only way back was to slew, at 5 ms a second.

**Chosen.** Each advertisement says what its author's time rests on. The vote counts the routers that know the time before it counts heads. A mesh that most synchronised hosts contradict steps to their time at one moment. [The rules](../../docs/policy.md#clocks) are in the manual.

These were weighed, and not chosen:

| option | why not |
|---|---|
| One synchronised host outweighs any number that guess | So would [one liar](../bugs/open/few-know-the-time.md) |
| A synchronised host outranks a clock that has run on | The map keeps the advertisements of routers that are away. With `f` of those, one liar could move a running mesh that has no NTP in reach |
| Count only the islands beside the voter | A rebooted core cuts those that know into islands of one |
| Each router steps to its host's time by itself | Its neighbours call it back |
| Count all hosts that contradict the mesh as one group, and let those that agree with it hold out | Both were built, and [split the mesh](../bugs/fixed/scattered-hosts-split-the-mesh.md) or [moved it back and forth](../bugs/fixed/two-time-servers-tug.md) |
| Step only a mesh that has sealed nothing | A mesh that was resumed, or kept its marks, would stay wrong for days |
| Step at the next round second after seeing a majority | Routers that see it either side of that second choose different moments. So they speak up only in the first half of a round |

**Cost.** Two bytes in an advertisement. A router without a synchronised host advertises once more after its start, and searches the map once in 20 s.
A step of the mesh closes every link once, and so loses traffic for a moment. A mesh that steps back seals nothing while it passes seconds that it has sealed already.
A time server that is wrong at most hosts now moves the mesh within 30 s, where it took 200 s for each second: no input tells it from a server that has just been put right.

**Since then** the step closes no link and loses nothing: see [packet time](packet-time.md).
