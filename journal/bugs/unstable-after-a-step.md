# unstable-after-a-step: a sound link is `unstable` after other routers' clocks were stepped

**State:** not reached.
**Known issue:** After several routers' clocks are stepped back together, a sound link between two others is now and then called `unstable`.

**How it showed.** The pinned scenario `unstable-by-its-own-step` holds on its own seed, but [on other seeds](../seeds.md) it fails about one time in fifteen, as on seed 8. Four of six routers restart with clocks 30 s behind. A few seconds later the link between the other two is `unstable`.

**Cause.** Not traced. On seed 8 that link had failed 27 s earlier, when the disk at one end was full, and it closes again when that end steps its clock to follow the others.

**Tried.** Nothing.

**Test.** The scenario's line in `tests/sim/expected-failures.txt`.
