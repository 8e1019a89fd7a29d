# icmp-errors-are-spoofed: an edge's host misses ICMP errors that come by a second ingress

**State:** not reached.
**Known issue:** An edge's own host never gets an ICMP error that a site sends by another ingress than the certified one, so its path MTU discovery fails.

**How it showed.** A tester showed it on real routers in four runs of four, with a control that passes.

**Cause.** `Egresses::is_spoofed` makes no exception for ICMP errors, as the firewall's check of customers' sources does. The same check causes [nat-answers-are-spoofed](nat-answers-are-spoofed.md).

**Test.** [The tester's script](../../tests/finds/hosts/icmp-errors-are-spoofed) is expected to fail.
