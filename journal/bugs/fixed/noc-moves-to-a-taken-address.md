# noc-moves-to-a-taken-address: a reload to a taken address with the same port closes the NOC's listener

**State:** fixed.

**How it showed.** A tester changed only the address of `noc`, to one where another program had that port. The reload succeeded, and the router listened nowhere.

**Cause.** [The reload's check](reload-closes-the-noc.md) tried only a new port, since on the same port the router's own listener may be in the way.

**Fix.** Every new `noc` is tried. On the same port the listener is closed for the trial, and opened again.

**Test.** `test_a_reload_to_another_address_with_the_same_port_is_refused_only_if_that_is_taken` in tests/e2e/test_noc_changes.py. It fails with the programs from before the fix.

**Cost.** Such a reload ends open connections even if it is refused. `tally` connects again by itself.

**Second reader.** Twelve reloads between an address and 0.0.0.0 on one port, each just after three complaints, all succeeded, and the router then answered the NOC.
