# one-dropper-gets-its-victim-back: a silent hub got its victim back every minute

**State:** fixed.

**Found by** a tester, on real routers.

**How it showed.** A stream had lost nothing on a clean way for 55 s, when the ingress moved it back to a dropper that had never stopped. The lab said that every promise held.

**Cause.** The dropper's level fell to 1 after 20 s without harm to a customer, though copies were still being lost there. It then weighed less than the clean way's innocent suspects.

**Fix.** No level falls, lost copies keep a suspicion alive, and a bucket whose way works takes no router of a stretch. [Stretches, and a guess](../../decisions/stretches.md).

**Test.** tests/sim/regressions/one-dropper-gets-its-victim-back.yaml, which 0.4.0 fails only by the new check that a victim stays away. Also `ALateTraceOfAnOldRouteMovesNothingOffAWayThatWorks`, and `TrafficLeavesALastResortForASuspectWhoseTroubleWentOnOnlyWhenCopiesPass`. The tester's script holds.

**Cost.** Traffic that has taken a drained or `lossy` way round lasting trouble needs 200 copies to go back.
