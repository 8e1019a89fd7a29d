# restarted-hub-refuses-transit

**State:** not reached.
**Known issue:** A router with eight links or more that restarts draws transit before it has the certificates to forward it, loses those packets, and can get a sound segment called `unstable`.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** A router with many links holds back its first advertisement, while the mesh still has its last one, with all links up and no drain.

**Test.** [The tester's script](../../tests/finds/reboots/restarted-hub-refuses-transit) is expected to fail. It has the steps.
