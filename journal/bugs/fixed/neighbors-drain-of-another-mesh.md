# neighbors-drain-of-another-mesh: a disk kept a neighbour's drain without its mesh

**State:** fixed.

**Found by.** A second reader of [lost-disk-ends-a-drain](../open/lost-disk-ends-a-drain.md).

**How it showed.** A router was installed in another mesh with its disk. Its neighbour there had a second key and no other link, and took the drain of whoever had its id in the first mesh.
A drain in the second mesh also replaced the copy for the first, so that one was lost with its router's disk.

**Cause.** The entry was named by the neighbour's id alone.

**Fix.** Its name has the mesh too.

**Test.** `test_lost_disk.py -k own_mesh_only`.

**Cost.** 65 bytes for each entry.
