# convict-writes-the-complaint

**State:** not reached.
**Known issue:** A convict can have `tally explain --customer` show made-up loss, and lay it to a healthy router.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** `ask_ingresses` sets no convict aside, and takes routes that do not begin at the router that answers.

**Test.** [The tester's script](../../tests/finds/clients/convict-writes-the-complaint) is expected to fail. It has the steps.
