# down-before-silent

**State:** not reached.
**Known issue:** A router that dies some seconds after a stall costs all packets of the dead time, as none is resent.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** `Session::abandon` gives frames up without telling of them, and after a stall the wait for silence outlasts the dead time.

**Test.** [The tester's script](../../tests/finds/packets/down-before-silent) is expected to fail. It has the steps.
