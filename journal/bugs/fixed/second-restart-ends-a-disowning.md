# second-restart-ends-a-disowning: a store that had lost a disowned pardon was whole after one more restart

**State:** fixed.

**How it showed.** A tester disowned a pardon, and restarted two routers while the rest were off. They were `catching_up`. After another restart they were `running`, though they had met nobody else.

**Cause.** A forged pardon may have kept true records out, so the store is not whole once that is erased. Only the process knew it. The mark stayed, and the next start found nothing to erase.

**Fix.** The store is noted as torn before the first erasure. Only a history ends that.

**Test.** `test_a_second_restart_does_not_make_a_store_whole_that_has_lost_a_disowned_pardon` in `test_behind.py`. It was seen to fail before the fix.

**Cost.** One more write.
