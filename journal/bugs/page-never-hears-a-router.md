# page-never-hears-a-router

**State:** not reached.
**Known issue:** If a router's socket is silent when `tally web` starts, the page never shows the harm that it reports.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** `Mesh::of_sockets` asks for names once, and a silent socket keeps its path as its name.

**Test.** [The tester's script](../../tests/finds/clients/page-never-hears-a-router) is expected to fail. It has the steps.
