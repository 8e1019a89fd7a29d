# borrowed-address-breaks-frr

**State:** not reached.
**Known issue:** After `tallyd` is stopped and started, FRR can announce a wrong IPv6 next hop until it is restarted too.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** The TUN device borrows the peering address, and FRR forgets that address when the copy goes.

**Test.** [The tester's script](../../tests/finds/hosts/borrowed-address-breaks-frr) is expected to fail. It has the steps.
