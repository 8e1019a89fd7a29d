# nat-answers-are-spoofed

**State:** not reached.
**Known issue:** With source NAT at an edge, answers that come by another ingress than the certified one are dropped as spoofed.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** `Egresses::is_spoofed` runs before the kernel undoes the translation.

**Test.** [The tester's script](../../tests/finds/hosts/nat-answers-are-spoofed) is expected to fail. It has the steps.
