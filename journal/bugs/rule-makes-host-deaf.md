# rule-makes-host-deaf

**State:** not reached.
**Known issue:** A host that reaches the mesh by a rule on marks, ports or users has its answers dropped by its own guard.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** The guard looks up the way back with no mark, ports or user.

**Test.** [The tester's script](../../tests/finds/hosts/rule-makes-host-deaf) is expected to fail. It has the steps.
