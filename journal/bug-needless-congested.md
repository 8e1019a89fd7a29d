# needless-congested: one message made idle routers call themselves `congested`

**State:** partly fixed.
**Known issue:** For ten minutes after it starts, a faulty router nearby can make an idle router call itself `congested`.

**How it showed.** One made-up objection gave `congested:x` and `congested:y`, with no queue drop and no restart.

**Cause.** A router supposes the worst of intervals that it has not counted, and that included all that are over ten minutes old.

**Fix.** Objections to those are ignored. No correct end still has one open.

**Test.** `AnObjectorToLongForgottenOverflow` fails without the fix (seed 1), and passes on three seeds with it.

**Cost.** None.

**Second reader.** The limit is the one at which an end gives up its own entries, so by reading it neither excuses a dropper nor leaves a sound segment's objection unheard. It does not touch the wire, so versions can mix.
An interval from before a boot still works: `AnObjectorToOverflowFromBeforeABoot` is expected to fail. To ignore that too would make a sound segment `lossy` whenever a congested router restarts, so it needs overflow that survives a restart.
