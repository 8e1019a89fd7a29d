# stale-mesh-size: after routers come or go, "most of the mesh" is too few, or too many

**State:** fixed.

**In the end** [no history begins by itself](../../decisions/the-operators-word.md), and `tally resume` counts by the mesh file. Without that file it goes ahead only if no certified link leads to a router that is away, and says how many routers it takes for the whole mesh.
`ASiteThatWasOnceTheWholeMeshAndHasItsFilesOfThen` and the two runs in `test_waiting_mesh.py` were the expected failures. It costs one command after every host has rebooted. The rest of this page is how it came to that.

**Second design.** Routers no longer count heads: an island begins a history when no certified link leads out of it, which is exact whatever the mesh's size. The size remains only as a guard against a gateway's old certificate, and for `tally resume`. Routers that all have the files of an earlier mesh have the inputs of that mesh. The same holds for `tally resume` while the only routers with the new size are away: two of five are resumed at a plain word, and three of four are not. Both are expected failures in `test_waiting_mesh.py`. What follows is from before [that design](../../decisions/whole-stores.md), which lists the tests that changed.

**How it showed.** A tester grew a line of three processes to five, and brought two back behind a cut, with empty or old disks. They sealed twelve epochs without a conviction, and `tally` said that nothing was excluded.
A line of six was shrunk to four, and switched off for 20 s. The three that came back sealed nothing and refused to answer. Meshes that had had those sizes from the start did right.

**Cause.** Routers [begin a history](../open/empty-pair-votes.md) when they are over half of the size in their own certificates. `tally keygen` leaves that alone while it is near enough, so that a new router changes only its neighbours.

**Fix.** A router takes the size from the newest certificate that it has seen: a router that comes or goes changes its neighbours' certificates, and those get the exact size. If that differs from its own, it keeps that certificate on its disk.
Each change takes a serial above all in the folder, and `tally keygen --replace` gives the new certificate the present size, or it would bring the old one back. A router that has waited 20 s for most of the mesh raises an alarm, unless its disk is empty and the mesh may be new.

A certificate that was issued before the router's own, and before the mesh was last called new, no longer counts. So `--new-mesh` sets the size even from a folder that has forgotten the latest ids.

**What is left, and why.** Two routers whose files have not changed, whose disks are empty or from before the growth, and that reach only each other, have exactly the inputs of two routers of three. Those must seal.
Likewise three such routers of a mesh that has shrunk to four have exactly the inputs of three of six, which must not.
Only new certificates for all could tell them apart, and promise 47 forbids that for each router that is added. With empty disks it can happen only in the mesh's [first week](../open/empty-pair-votes.md).
`tally keygen --new-mesh` renews the size in every certificate, but also begins that week again.

**Tried.** A size that is only planned reaches the routers with a replaced key. With `--replace` no longer copying the newest size, four of four still stayed `catching_up` after a power cut: a plan that large has already renewed every certificate in the folder.
The folder is byte for byte that of a mesh in which the others have been installed, and where four must not pass for most. The change was not kept. Routers could count only those to which certified links lead; that was not tried.
To avoid it, take the planned routers out of the mesh file and run `tally keygen` before the key is replaced.

**Test.** `TwoRoutersOfAMeshThatHas{GrownToFive,ShrunkToThree}.*`, `TwoRoutersOfAMeshThatIsCalledNewWithThree.*` and `KeygenTest.GivesANewKeyThePresentSizeOfTheMesh` fail without the fix. `KeygenTest.LetsNoTwoRoutersPassForMost*` and `.LetsThreeRoutersPassForMost*` show what an empty disk has to go by, and are expected to fail, as is `.GivesANewKeyNoSizeThatIsOnlyPlanned`.

**Cost.** The disk has one more entry, `size`. Routers that are listed but not yet installed count at every router, as soon as a neighbour of theirs has its new files.

**Second reader.** A tester reran the cases on real processes: old disks of a grown mesh and sound disks of a shrunk one now do right, and two empty disks of five still answer. A mesh that was upgraded all at once kept its conviction and sealed.
There was a trap for one who shrinks a mesh by restoring the operator's folder, and does not copy the certificates back as the guide says. The size on the disks then has the higher `next_id`, so three of three stayed `catching_up` after a power cut, and `--new-mesh` did not help. It does now, as the alarm says.
Another showed that a size which is only planned reaches the routers with a replaced key: with four running and four more listed, the four stayed `catching_up` after a power cut, with the alarm. The folder cannot tell a plan from a mesh, so that is left: list only the routers that are about to be installed.
A tester read the rule for `--new-mesh`, and saw no way in which it sets aside a later certificate of the same folder.
Another grew three real routers to six, took three away, and restored the folder of three. Without `--new-mesh` all stayed `catching_up` after a power cut; with it and a reload they sealed, and kept their conviction.
Two of the three sealed after a power cut whether the files had come by reload or by restart, and after `--replace`. When that mesh had grown to five, two waited and three sealed.

**Tried: no history begins by itself.** With a patch of one line, `ASiteThatWasOnceTheWholeMeshAndHasItsFilesOfThen` holds. But every new mesh, and every power cut, then needs `tally resume`, which the guide promises that they do not: 20 of 72 tests of histories fail.
And `tally resume` would go by the same stale size. A signed list of routers does not help, as an old image has an old list. It was not kept.
