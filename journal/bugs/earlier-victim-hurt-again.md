# earlier-victim-hurt-again

**State:** not reached.
**Known issue:** A router's second conviction names the victims of its first too.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** `is_timely` in cli/incident/hurt.cc gives proven harm no lower bound in time.

**Test.** [The tester's script](../../tests/finds/clients/earlier-victim-hurt-again) is expected to fail. It has the steps.
