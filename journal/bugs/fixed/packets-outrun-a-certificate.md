# packets-outrun-a-certificate: a router joined, and a correct one became `lossy`

**State:** fixed.

**How it showed.** A router joined a mesh that had not seen its certificate. Three sound segments, and then a correct router as a whole, were `lossy`
for ten minutes. There was no attacker.

**Cause.** A certificate needs three crossings of each link, and a packet one. So a router refused what the one before it had passed on, and that one
gave no credit.

**Fix.** For 3 s after a certificate has come, packets on routes through its router are credited, and their refusal makes no suspect.

**Test.** tests/sim/regressions/packets-outrun-a-certificate.yaml fails without the fix, and holds with it.

**Cost.** A dropper on such a route is not counted for those 3 s, once for each certificate that the operator issues.

**Second reader.** By reading, only a higher serial renews the 3 s, so an attacker cannot keep them going. A certificate of 100 kB over a link of 150
kbit/s takes longer than that: the stream waited 4 s for it, and there was no verdict. A certificate that removes a link [had the same
bug](link-taken-out.md).
