# feigned-full-processor

**State:** not reached.
**Known issue:** A router on the only way that feigns a full processor can drop half of a stream for good, and is only `congested`.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** A router may name any input limit down to 1 Mbit/s, and all overflow on the links to it is then excused. One that is truly slow looks the same.

**Test.** [The tester's script](../../tests/finds/detection/feigned-full-processor) is expected to fail. It has the steps.
