# shedding-trap

**State:** not reached.
**Known issue:** With `batch_ms`, mild stalls after some bad ones keep an ingress shedding most of its traffic.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** The rule that ends shedding was mended only for routers without `batch_ms`: see [starved routers](../starved-routers.md).

**Test.** [The tester's script](../../tests/finds/reboots/shedding-trap) is expected to fail. It has the steps.
