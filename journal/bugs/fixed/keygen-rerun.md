# keygen-rerun: after a failure, `tally keygen` called changed routers unchanged

**State:** fixed.

**How it showed.** It met a full disk half-way. Run again, it did not name the routers that it had already rewritten, so their files were never copied.

**Cause.** It knew what had changed only by comparing with the folder.

**Fix.** It lists the routers in the file `unfinished` before it writes any, and removes that once their names are printed. A later run names them again.

**Test.** `test_keygen_names_every_router_again_wherever_a_run_has_failed` in `test_operators_files.py` fails each write in turn, and the output too. It fails without the fix.
The test that first showed it, in `test_reloads.py`, passes.

**Cost.** One more file, while it runs.

**Second reader.** Read the order of its writes for a failure at each step, in `--replace` too, where a rerun signs a pardon that covers the lost one. No break was found.
