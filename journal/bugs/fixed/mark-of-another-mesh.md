# mark-of-another-mesh: routers that came from another mesh answered for one that they had never met

**State:** fixed.

**How it showed.** A tester ran three routers as a mesh of their own, gave them the files of the real one, and restarted them without a reboot. Before any link to it was up they sealed, and said "No verdict is in force", with status 0.

**Cause.** Neither the mark nor the store said whose history it was.

**Fix.** The store's entry `history` names the mesh by its operator's first key, which a rotation keeps. The mark proves a commit of the store, and so that name. Another mesh's store counts as empty, also for beginning a history. A store of an earlier release has no name, and gets one at its first start, so an upgrade keeps it whole.

**Test.** `ARouterThatMissedAConviction.*` with a foreign disk. It was built against the libraries of a01601c2, and fails there. Its unnamed disk and `AStoresMesh.*` guard the upgrade and the rotation.

**Cost.** 65 bytes on the disk, and one write at the upgrade.
