# undo-confirmed-unstored: a second `drain --undo` on a full disk was confirmed, and lost

**State:** fixed.

**How it showed.** A tester filled a drained router's disk. The first undo failed, the second exited with 0, and after a restart the router was drained again.

**Cause.** A drain waited for the disk only if it had written something itself. The repeat found nothing to change.

**Fix.** The list of commands says which change the router. Each of those is confirmed only once all earlier writes are synced.

**Test.** `tests/e2e/test_stopped_commands.py`. Its case of `drain --undo` on a full disk fails with the programs of a01601c2.

**Cost.** A plain `drain` and a `resume` also wait for the disk, and fail while it does.

**Second reader.** That case fails with the programs of a01601c2. The tester's script holds on real routers.
