# pardon-fails-links: a pardon made the pardoned router's links `unstable`

**State:** fixed.

**How it showed.** The test of a rotation of the operator's key failed on a busy machine. A router had restarted, and was pardoned 19 s later. Its links were then `unstable` for 30 s.

**Cause.** A pardon closes the links of the key that it kills, and that counted as their second failure. The penalty was forgiven, but only after the verdict had been given.

**Fix.** It is forgiven before the link is closed, too.

**Test.** `test_a_pardon_soon_after_a_restart_leaves_no_link_unstable`, which fails without the fix.

**Cost.** None.
