# stalled-wire-shared-ports

**State:** not reached.
**Known issue:** With few `source_ports` and heavy load, one stalled wire can get another, sound link called `lossy`.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** All neighbours share the sockets of the source ports.

**Test.** [The tester's script](../../tests/finds/packets/stalled-wire-shared-ports) is expected to fail. It has the steps.
