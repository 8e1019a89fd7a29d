# feigned-full-processor

**State:** impossible.
**Known issue:** A router on the only way that feigns a full processor can drop half of a stream for good, and is only `congested`.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** A router may name any input limit down to 1 Mbit/s, and all overflow on the links to it is then excused. One that is truly slow looks the same.

**Why no fix can exist.** Take two runs. In the first the router is correct, and its processor handles half of the stream. In the second it is compromised, and runs the same program at the same pace on purpose, as the tester's did.
It sends the same bytes at the same times in both, and so every other router does the same in both. Three things could be asked:

| to | but |
|---|---|
| stop the loss | There is no other way, and in the first run no more can pass |
| blame the router | It would be blamed in the first run too, which promise 1 forbids |
| call its segments `lossy` | They would be `lossy` in the first run too, where [a full processor](../../../docs/reference/protocol.md#a-full-processor) is promised to be only `congested`. And the traffic would stay, as `lossy` is still used where nothing else exists |

A higher least limit than 1 Mbit/s only moves the line: the two runs exist at any rate that a correct router may name, and below it correct routers are called `lossy`.
The operator, who knows what the machine can do, can tell them apart by `tallymesh_input_limit_bytes_per_second`.

**A second reader** found the argument sound. It rests on the upstream neighbour's queue doing the dropping, so it covers a router that only slows down, and not one that chooses its victims: that is [congestion-excuse](congestion-excuse.md).
Its third row rests on this project's own promise about a full processor, and not on promise 1. So it shows that this promise and promise 2 cannot both be kept here.

**Test.** [The tester's script](../../../tests/finds/detection/feigned-full-processor) is expected to fail. It has the steps.
