# resends-stop-at-64

**State:** fixed.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** `Repeated::add` refuses a resend once its run has 64 ranges, and each split packet makes one.

**Fix.** [No packet is split](swapped-halves.md) any more, so a run's resends are one range.

**Test.** `PacketsOf1400Bytes.Cross1500ByteLinksAsOnePacketOnAnyRoute`. The tester's script, on real routers, lost none of 30,000.
