# Version 7 as the last flag day

**The problem.** Each of seven versions refused the one before, so every upgrade split the mesh. An operator needs to roll a release in, and out, one router at a time.

## The options

| option | why not, or why |
|---|---|
| a range of versions for each link; not built | It settles only what two neighbours say. Most changes concern a segment, a route or all routers |
| the operator certifies which features are on; not built | No liar could hold one back. But it takes new certificates everywhere, twice, and a rollback must wait for them |
| a new kind of flooded item for what old routers cannot read; not built | It needs its own bounds, inventory and memory. Signed bodies are relayed byte for byte already, as IS-IS relays unknown TLVs |
| **a set of features in each greeting and advertisement** | Nothing on the wire while it is empty, and about 100 lines |

Only one rule had to go: a control message of an unknown kind was malformed, and enough of them shut the link.

## The trial

`tallyd-next` has one more feature. It adds a field to its advertisements and statements, which every router must relay; a field to summaries, if the whole segment has it; and a control message for neighbours that have it.
`tests/e2e/test_features.py` rolls it through five transit routers and back under a stream, with no loss and no verdict. Halfway, old routers convict a dropper on statements with the new field, and `tally-verify` accepts them.

It is a stage inside today's daemon, so it cannot change a packet's format or the store. Neither is tried. A new kind of ledger record is the hard case: an old router cannot check it, so it cannot be rolled back while such a record stands.

## Edited tests

No older test was edited. The new rolling test first failed with `unstable` links, because it restarted the edges undrained, and the others as soon as the stream had left them.
It now follows the guide, with `tally drain --wait` before each restart. What it demands is the same.
