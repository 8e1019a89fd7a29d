# state-folder-names-the-wrong-mesh: a router no longer found its own counts and dates

**State:** fixed.

**How it showed.** Found by a second reader of [drain-follows-to-another-mesh](drain-follows-to-another-mesh.md), in three ways.

| after | the router lacked |
|---|---|
| one start with another mesh's files, as the first after an upgrade | all that lies beside the ledger |
| one wrong digit in the file `mesh` | all that lies beside the ledger |
| the loss of that file, in a folder's second mesh | the same |

**Cause.** A folder that named no mesh went to whoever started there, on no evidence. Any 64 digits named a mesh.

**Fix.** A used folder is claimed only when a link comes up. The file gives the name twice, and counts as lost if the two differ. Without it, a mesh that has a folder within keeps that.

**Test.** [test_moved_store.py](../../../tests/e2e/test_moved_store.py) has one for each row.

**Cost.** One idle thread, in the run that claims a used folder.
