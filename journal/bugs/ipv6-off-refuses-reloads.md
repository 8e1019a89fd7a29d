# ipv6-off-refuses-reloads: a host without IPv6 refuses a reload that adds an IPv6 route

**State:** not reached.
**Known issue:** On a host with IPv6 switched off, another router's new IPv6 prefix makes the whole reload fail, though `tallyd --check` passes.

**How it showed.** A tester showed it on real routers in four runs of four, with a control that passes.

**Cause.** `Tun::set_routes` throws where `restore_routes` goes on. A test in `test_reloads.py` uses this refusal to see that a reload is rolled back, and will need another.

**Test.** [The tester's script](../../tests/finds/hosts/ipv6-off-refuses-reloads) is expected to fail.
