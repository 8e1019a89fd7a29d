# shrunk-mesh-is-a-minority: `tally resume` went by the size that the mesh once had

**State:** fixed.

**How it showed.** A tester cut a mesh of seven down to five, and rebooted all hosts. Three came back, and `tally resume` refused them as "3 of about 7".
The other way round is worse: three routers of a mesh that had grown from five to seven were resumed at a plain word.

**Cause.** A router went by the size in its own certificate. A router that comes or goes changes only its neighbours'.

**Fix.** [`MeshSize`](../../../src/core/control/sync/mesh_size.h) takes the figure of the newest certificate that the router has seen, and keeps that certificate on disk. `tally resume` and the majority that ends an absence go by it.
`tally keygen --replace` gives the new certificate the present size.

**Weighed.** To subtract retired routers, or to put the size into their pardons. Neither hears of later growth, so three of seven would pass for most after two had gone and two had come.

**Test.** `test_a_plain_resume_goes_by_the_last_size_that_the_routers_saw_before_a_power_cut`. Its shrunk and its grown mesh fail without the fix.
`test_three_routers_of_a_mesh_that_has_shrunk_to_four_seal_once_they_are_resumed` demanded the wrong refusal, and now demands that a plain word is enough.

**Cost.** One more entry on disk, once the size has changed. Routers that never saw the change, or have lost their disks since, are [stale-mesh-size](stale-mesh-size.md).
