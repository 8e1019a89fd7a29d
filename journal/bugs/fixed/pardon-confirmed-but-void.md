# pardon-confirmed-but-void: "its old key is dead", and it was not

**State:** fixed.

**How it showed.** x was pardoned, and convicted again. With a backup of the operator's folder, or with the first pardon's file, `tally pardon` exited with 0, and x's key stayed alive.

**Cause.** A router takes a pardon that it already holds for a success, and nothing compared generations.

**Fix.** The folder is checked against the evidence first, and the routers are asked afterwards whether the verdict has ended. For a router without a verdict,
the tool first asks which pardons the routers hold. If any had this one and it spares the key in use, or is older than that key, the command fails and says that the key stays alive.

**Test.** `test_a_pardon_that_changes_nothing_is_not_confirmed` and `test_the_old_file_of_a_router_without_a_verdict_is_not_confirmed` in `test_pardons.py`. All fail without the fix.

**Cost.** Handing a file over again, once the new key is in use, is now a failure.

**Second reader.** The first mend held for a router with a verdict. Without one, as when a second key has leaked, the old file was still confirmed. The last rule above mends that.
Another got an old file confirmed for a router that was convicted again, by asking liars beside a correct router: they denied both the verdict and the pardon.
Now one router's evidence, or its word that it had the pardon, is enough (`test_no_liar_gets_an_old_file_confirmed`). A retry after a timeout succeeds, unless the
new key is in use already. Then it fails, and now says that the earlier keys are dead.
