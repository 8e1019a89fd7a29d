# repeated-floods: flood after flood fails a slow router's sound links

**State:** not reached.
**Known issue:** A very slow transit router that is sent many times what it can carry, in flood after flood, and now and then in a single one, can still lose its sound links, and have them called `unstable` and its segments `lossy`. Nobody is blamed.

**How it showed.** The router of [sudden-flood](sudden-flood.md) was flooded for 3 s in every 8, seven times, with 1,000 small packets a second going the other way, on crowded cores.
In five runs its link failed 2 to 6 times, once at the first flood. Those were before it sent in small portions and held nothing behind a gap.
Before backlogs were discarded, the link failed 0, 0 and 2 times, and both segments were `lossy` in all three runs.

**Cause.** The limit overshoots what the router can carry, so even one flood is discarded again and again, and spends the sender's ration of write-offs.

**Tried.** Nothing.

**Test.** `test_it_does_so_for_flood_after_flood_with_traffic_the_other_way` in `test_threads.py`.
