# restarted-egress-makes-suspects: one restart made suspects of the sound routers on the way to it

**State:** fixed.

**Who found it.** Random runs with no attacker: seed 913370291.

**How it showed.** On links of about 100 kbit/s an egress crashed for a second. An ingress then left its sound route for a full detour, where a stream lost 60% to the end of the run.
With that crash alone, some ingress suspected its route on 39 seeds of 40.

**Cause.** A restarted router brings its links up before it has all certificates. It says that it is drained, which [keeps transit away](restarted-without-certificates.md), but not the packets for itself.
It can neither open nor report those of an ingress that it does not know yet. The links were up, so the ingress found no reason for the missing reports.

**Fix.** Packets for an egress that has just restarted, and still says that it is drained, count as lost to a failure of the last link. That holds for at most 30 s, and only the egress's own signature can begin it.
No ingress then suspected its route, on 20 seeds.

**Test.** `ARestartedEgress.MakesNoSuspectsOfTheRoutesToItWhileItFetchesTheCertificates`.

**Cost.** In those seconds the ingress does not trace what a dropper takes from that traffic. They are [the full 30 s](dropper-before-a-drained-egress.md) if the operator has drained the egress. Summaries are judged as before. The map holds 16 bytes more for each router.
