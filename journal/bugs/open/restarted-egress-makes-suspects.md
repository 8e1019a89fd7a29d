# restarted-egress-makes-suspects: one restart makes suspects of the sound routers on the way to it

**State:** tried and failed.
**Known issue:** If an egress restarts behind links of about 100 kbit/s, an ingress can suspect its sound route there, and leave it for a full detour on which a stream loses much. Nobody gets a verdict for that.

**Who found it.** Random runs with no attacker: seed 913370291.

**How it showed.** On links of about 100 kbit/s an egress crashed for a second. An ingress then left its sound route for a full detour, where a stream lost 60% to the end of the run.
With that crash alone, some ingress suspected its route on 39 seeds of 40.

**Cause.** A restarted router brings its links up before it has all certificates. It says that it is drained, which [keeps transit away](../fixed/restarted-without-certificates.md), but not the packets for itself.
It can neither open nor report those of an ingress that it does not know yet. The links were up, so the ingress found no reason for the missing reports.

**Tried.** With [this patch](restarted-egress-makes-suspects.patch), packets for an egress that has just restarted, and still says that it is drained, count as lost to a failure of the last link, for at most 30 s.
No ingress then suspected its route, on 20 seeds. But after a planned restart it [hid a dropper](../fixed/dropper-before-a-drained-egress.md) for all of that time, so it is not kept.
A lead: end the excuse with the egress's first report, or give the fetching a flag of its own.

**Test.** `ARestartedEgress.MakesNoSuspectsOfTheRoutesToItWhileItFetchesTheCertificates` is expected to fail.

**Tried again.** To excuse only missing reports, while the egress is drained and its link is under 30 s old. The test still failed: the egress also ignores the traces of an ingress that it does not know, and that silence makes a suspect of the router before it.
To excuse the silence too would hide a dropper in that place, so it was not built.
