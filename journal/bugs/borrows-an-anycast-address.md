# borrows-an-anycast-address

**State:** not reached.
**Known issue:** An edge with an anycast address may send its own traffic from that address, and get no answers.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** `address_to_lend` takes the first certified address, even if it is deprecated or another router has it too.

**Test.** [The tester's script](../../tests/finds/hosts/borrows-an-anycast-address) is expected to fail. It has the steps.
