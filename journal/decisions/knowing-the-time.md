# Knowing the time

**The problem.** The [clock vote](clocks.md) counted only routers. Testers moved whole meshes of synchronised hosts with [one wrong clock](../bugs/fixed/one-clock-moves-the-mesh.md), or [a core that rebooted](../bugs/fixed/rebooted-core-moves-the-mesh.md).
The only way back was to slew, at 5 ms a second.

**Chosen.** Each advertisement says what its author's time rests on. The vote counts the routers that know the time before it counts heads. A mesh that most synchronised hosts contradict steps to their time at one moment. [The rules](../../docs/reference/policy.md#clocks) are in the manual.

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

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `recovery.md`, "A host without a synchronised clock":**

- Check the mesh's time with `tally resume --dry-run`, and run `tally resume` on that router. That holds until the host reboots or the router steps its clock. After 25 s, when its first seals are on its disk, it outlasts a restart of `tallyd`.

**From `policy.md`, "Clocks":**

A router takes its time from the host's clock at boot. If that is not synchronised, and shows epochs that the router has long spent, it adds whole minutes to get past them.

**Slewing,** by 5 ms a second. The first of these that applies decides the direction:

1. Toward a neighbour that is over 0.4 s off. In the first 15 s after a boot, it slews every 120 ms while the difference keeps the link down.
2. Toward the host's clock, if that is synchronised and over 0.2 s off. If it is over 2 s off, only while a neighbour is further that way.
3. Toward the median of the neighbours, if that is over 30 ms off, and all of them or more than `f` are on that side.

The first two never leave another neighbour more than 0.2 s behind.

**Stepping.** Clocks that are far apart [keep their links down](../../docs/reference/protocol.md#clocks), which partitions the mesh. A router steps:

- to the time of a partition in which more routers *know* the time, if more than `f` outside its own do. A router knows it if its host's synchronised clock has been within 2 s of it, or it has sealed by it for 3 s. Synchronised routers that one partition separates count together, if more than `f` of them advertise the same difference from it;
- to the time of even one router that knows it, if none in its own partition does, and most there show a time over 20 s before their own first seals;
- where that decides nothing, to the time of a larger partition. Of equal ones, that with more routers that know wins, and then the later;
- to the time of most of its neighbours, if they are more than `f` or none is left on its side;
- to the time of another partition, if that would be the larger one without the excluded links and the neighbours caught lying about time. This frees a router that a liar has lured away. To leave the time of its synchronised host, or the shift of most routers, it takes more than `f` neighbours;
- back toward the host's clock, if at most `f` neighbours hold it away and as many show that time.

Each step doubles the wait before that router's next.

**Returning to the hosts' time.** A router whose host is synchronised and over 2 s off raises an alarm, and advertises by how much. Every 20 s, all count the largest group of those in their partition that agree within 2 s.
If they are more than `f` (or the whole mesh), and more than the synchronised hosts that agree, every router steps at the same moment, by the group's median in whole seconds. That takes 10 to 30 s.
If steps follow each other, routers rest before they advertise again: for 20 s after the second, then 60 s, 140 s and so on, until 10 minutes more pass without one. The alarm says how much of that is left.
It leaves [packet time](../../docs/reference/protocol.md#clocks) alone, so no link goes down and no packet is lost. Orders and probations keep their time left.
