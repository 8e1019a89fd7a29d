# pardoned-verdict-keeps-its-time

**State:** fixed.

**How it showed.** A tester showed it on real routers, with a control that passes. For up to 30 s after a pardon, a `lossy` or `unstable` verdict that is about to be lifted is shown with its whole probation left.

**Cause.** `TimeLeft` ignores pardons at every router but the author.

**Fix.** Every router counts no time left for a declaration that names a dead key, as its author does.

**Test.** `AVerdictWithoutBlame.HasNoTimeLeftOnceOneOfItsRoutersIsPardoned`.

**Cost.** None.
