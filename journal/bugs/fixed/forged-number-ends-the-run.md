# forged-number-ends-the-run: an alterer could hide its harm from the ingress

**State:** fixed.

**How it showed.** A tester read the fix of [restored-ingress-goes-dark](restored-ingress-goes-dark.md), and had a real router raise the sequence number of every packet, from a stream's first.
The egress still had the link accused. But the ingress counted no harm and no loss, and `tally explain` named no victim. With 0.4.0 it counted them. No release had this fault.

**Cause.** If no packet of a run has opened, the egress reports its boot id, with the number that the forged packet bore. The ingress took that number for a sign that it had been restored, and ended the run with all that was pending. The liar could do so to each new run.

**Fix.** A report that names a boot is no such sign.

**Test.** `EndlessReports.OfAForgedNumberShowDamageAndEndNoRun` fails without the fix. On real routers the victim is named again, and a restored ingress is still heard at once.

**Cost.** None.

**A second reader** found no other way for the number of a packet that did not open to become a report's `first` or `count`. The script of [restored-ingress-goes-dark](restored-ingress-goes-dark.md) holds. No forger was played again.
