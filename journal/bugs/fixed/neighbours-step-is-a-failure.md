# neighbours-step-is-a-failure: a link was `unstable` because the neighbour stepped its clock a moment sooner

**State:** fixed.

**How it showed.** The pinned scenario `unstable-by-its-own-step` failed after other fixes had shifted its timing. Four routers of six reboot 30 s behind, and the other two must follow them.
One did so 0.3 s before the other, which took the new session for a second failure of their link.

**Cause.** A router excused only the links that it closed for its own step.

**Fix.** It counts no failure while it is itself outvoted, and only waits out its patience before it steps. A mere doubt, which one liar can raise, does not do.

**Test.** That scenario fails without the fix, and holds with it.

**Cost.** None that was seen. A neighbour that can [outvote a router](../open/clock-lure.md) can now also reset their link for free meanwhile.

**Second reader.** A tester read the change, which edits no test, and found no fault. It was not tried on real processes.
