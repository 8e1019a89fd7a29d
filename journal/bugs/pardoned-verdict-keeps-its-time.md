# pardoned-verdict-keeps-its-time

**State:** not reached.
**Known issue:** For up to 30 s after a pardon, a `lossy` or `unstable` verdict that is about to be lifted is shown with its whole probation left.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** `TimeLeft` ignores pardons at every router but the author.

**Test.** [The tester's script](../../tests/finds/operator/pardoned-verdict-keeps-its-time) is expected to fail. It has the steps.
