# watch-keeps-dead-keys: `tally watch` follows neither a pardon nor a rotation until a verdict comes

**State:** fixed.

**How it showed.** A tester ran it at a NOC. After a pardon it went on printing the dead key's events. After a rotation it never heard the renewed routers again.

**Cause.** [Trust was renewed](web-trusts-a-dead-key.md) only when verdicts were weighed, which a watch does seldom. With `--router`, pardons were also sought only at the routers named.

**Fix.** A watch renews its trust before each round. Pardons come from the same sample of the whole mesh as when a command starts.

**Test.** `test_a_watch_drops_a_key_that_a_pardon_has_killed` and `test_a_watch_follows_a_new_operators_key` in tests/e2e/test_noc_changes.py. Both fail with the programs from before the fix.

**Cost.** A watch at a NOC asks that sample for pardons every 2 s. A dark router in it delays one round in 12 s by 2 s.

**Second reader.** The question for pardons waits for routers that are not watched. While b was paused, `tally watch --router a` printed two events in 25 s over 2 s late, and with the programs of a01601c2 none.
