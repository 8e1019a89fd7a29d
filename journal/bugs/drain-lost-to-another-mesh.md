# drain-lost-to-another-mesh: a stay in another mesh ended a router's lasting drains

**State:** not reached.
**Known issue:** A router loses its lasting drains if it is drained in another mesh and moved back, or if its first start after an upgrade has another mesh's files, unless a neighbour still remembers them.

**How it showed.** Found by a second reader of [drain-follows-to-another-mesh](drain-follows-to-another-mesh.md), in both ways, with all other routers stopped.

**Cause.** The store has room for one owner's drains. And those of an earlier release go to whoever starts there first.

**What is left.** [A patch](drain-lost-to-another-mesh.patch) gives each later owner an entry of its own, and names the first only when a link comes up. It mends both cases, but came too late for the simulator's long runs. Two tests in [test_moved_store.py](../../tests/e2e/test_moved_store.py) are expected to fail.
