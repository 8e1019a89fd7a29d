# drain-follows-to-another-mesh: a state folder brought its drains into another mesh

**State:** fixed.

**How it showed.** Found by a tester. A router that was drained with `--keep` and `--link` was installed in another mesh. It was drained there, and so was its link to whoever had that id. A new router of the same mesh inherited the drains too. In the other mesh `tally explain` told the old one's verdicts and counts, and an old order raised the alarm that asks for `tally key keep`.

**Cause.** Only the ledger knew whose it was.

**Fix.**

- The store names the owner of its drains: a router's id and its mesh. They count for nobody else, and stay until another's are stored.
- The file `mesh` in the state folder names the mesh of the dates of verdicts, the counts and the learned routes. In another mesh a router keeps those in a folder within. Moving the old files aside was weighed, but they are opened before the store's lock is taken.
- An order is missed in `operator.pub` only if one of this mesh's retired keys has signed it.

What an earlier release has left goes to the first router that gets a link there, and its drains to the first that starts.

**Test.** [test_moved_store.py](../../../tests/e2e/test_moved_store.py).

**Cost.** One more write with the first lasting drain, and one small file.

**Second reader.** The tester's script holds. The fix could [hide a router's own files](state-folder-names-the-wrong-mesh.md), and [lose its drains](drain-lost-to-another-mesh.md).
