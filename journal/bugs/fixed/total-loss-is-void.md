# total-loss-is-void: rounds that lost every probe were void

**State:** fixed.

**Found by.** A tester, on real routers.

**How it showed.** A box dropped all probes of the only kind that was sent, for 100 s. Nine rounds were void, and no alarm came.

**Cause.** A receiver remembered eight rounds, and made room by closing the first in which nothing had arrived, as after a replayed opening. That was the round that had just ended, a second before its counts came.

**Fix.** The newest 64 rounds are never closed. That is all that the budget for openings admits while a round lasts and its counts are asked for. Among the eight before them the old rule holds.
To close answered rounds first, as the tester proposed, was not built: a box that also replays openings could still have had the round closed.

**Test.** `ABox.ThatDropsEveryProbeHasLostThemAllThoughItReplaysOpenings`.

**Cost.** Up to 64 more rounds in memory for each probed circuit.

**Tried by a tester.** The change was read, and `test_link_probes.py` passes.
