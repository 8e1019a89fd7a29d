# old-owner-keeps-a-prefix: a prefix stayed with an old owner that did not reload

**State:** fixed.

**How it showed.** A prefix moved from `b` to `c`, and only `c` reloaded. 20 of 20 packets came out at `b`, with no alarm.

**Cause.** Both certificates were sound, and a prefix may have two owners on purpose.

**Fix.** The certificate of the new owner withdraws the prefix from the old one's: see [whose prefix it is](../../decisions/prefix-owners.md).

**Test.** `test_a_prefix_leaves_an_owner_that_does_not_reload` and the next in `test_prefix_owners.py`, which fail without the fix, and `PrefixPlanTest`.

**Cost.** Taking a prefix from a router also changes the certificates of those that get its packets, by about 30 bytes. A move that an earlier release has certified is not known.
