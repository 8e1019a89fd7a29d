# hubs-outlast-the-search: a stream tried one route after another through three hubs

**State:** fixed.

**Found by** a tester, on real routers.

**How it showed.** Three hubs above a chain of correct routers dropped everything and blamed their wires. The stream got nothing for all 85 s.

**Cause.** The sum of [two-droppers-black-out](two-droppers-black-out.md). To charge whole stretches does not end it, since a hub lies on dozens.

**Fix.** [Stretches, and a guess](../../decisions/stretches.md).

**Test.** tests/sim/regressions/hubs-outlast-the-search.yaml, and the tests of `AGuess`. `ADropperThatCutsTracesShortFarAway` plays a hub that lays its trouble to distant links. The tester's script holds.

**Cost.** Each wrong guess takes about 2.6 s, so three hubs can still keep a stream out for 10 to 20 s.
