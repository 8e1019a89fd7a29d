# wide-victim: a victim that is many times wider than every other way loses most of its packets for seconds

**State:** partly fixed; the rest was not reached.
**Known issue:** If a victim's single flow is several times as wide as the links that are left, and those are full, it can get under half of its packets for 5 s after it leaves its attacker, and lose a large part after that; in a mesh of up to 64 routers, also if they are idle.

**How it showed.** In the dropper's run of `scripts/bench growth`, the victim got under half for 4 or 5 s at 640 routers and 10 s at 3,200. The attacker had taken 2%. At 1,280 routers the outage broke promise 5.

**It is not the size.** The benchmark sizes links to a tenth of Harrowgate's traffic and leaves the stream as it is. So a flow of 1.8 Mbit/s, whose home was sized for it, meets a median link of 0.32.
It shows among 34 or 66 routers that send nothing else, and among the 66 not if their thin links are twice as wide.

**Cause.** The whole flow goes to the shortest way round the suspects and loses 82%. Within a second it is split in eight. Then:

1. **The parts left their shared links one at a time.** A link notes only the load that has passed the links before it. So all but the first seemed just full, which was cheaper than an unknown link.
   Each part changed its first hop, met the next bottleneck, and waited for a report on that. The outage grew with the route.
2. **A part was split again,** which put the parts after it back on its route with no probe.

We first guessed that the new home should fit the flow, but at 160 routers no single way does. We then took the second cause for the whole.

**Fix.** In a large mesh, a link that the parts of our own flow overfill by a third is priced by what they would offer it (`Prices::on_parts`), and a part is not split again.

| seconds in a row with under half | before | a part is not split | and its links are priced |
|---|---|---|---|
| 66 routers that send nothing else; four seeds, then six | 4 or 5, and on three seeds a second dip | 4 to 6, and no second dip | 1 |
| the benchmark at 96 routers, seeds 1 to 3 | 3, 3, 13 | | 1, 3, 4 |
| at 160; 320; 1,280 | 9; 2; 6 | | 5; 2; 5 |
| and `settled_loss` there, %; the last is of a run of 22 s | 37; 12; 41 | | 13; 9; 31 |

The loss of all customers together stayed within 0.3 points. More of the victim's packets come out of order, since more of its parts arrive. It was not run at 640 or 3,200.

**What is left.** The benchmark's other links are full, a convicted hub's traffic moves onto them too, and victims get a third of a full link. We did not work out how much of the remaining loss that makes unavoidable.
The least outage is the second that it takes to divide and split the flow. Small meshes keep their old rules, as for [bunched-victim](../fixed/bunched-victim.md).

**Test.** `AVictimThatIsWiderThanEveryOtherWay` has the 66 routers, whose outage was 5 s. `test_growth.py`, the third seed at 96 routers, is expected to fail.

**Cost.** A map of a split flow's links in each round.
