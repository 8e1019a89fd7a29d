# frr-takes-tally0-for-the-lan

**State:** not reached.
**Known issue:** FRR gives an IPv6 BGP customer a wrong next hop if its device's name sorts after the TUN device's.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** FRR finds a session's device by its local address, which the TUN device has borrowed.

**Test.** [The tester's script](../../tests/finds/hosts/frr-takes-tally0-for-the-lan) is expected to fail. It has the steps.
