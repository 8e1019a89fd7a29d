# quick-restart-no-resend

**State:** not reached.
**Known issue:** A transit router that restarts at once loses a few packets that should be resent.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** The session ends before it is found silent, and `Session::abandon` does not tell of its frames.

**Test.** [The tester's script](../../tests/finds/packets/quick-restart-no-resend) is expected to fail. It has the steps.
