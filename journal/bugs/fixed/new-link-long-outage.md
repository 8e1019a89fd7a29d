# new-link-long-outage: a new link cut a stream for 3 s

**State:** fixed.

**How it showed.** A tester added a link to a router with 6,500 prefixes, on links of 1 Mbit/s. A stream was out for 3 s, and lost about 770 packets.

**Cause.** As for [new-link-loses-packets](new-link-loses-packets.md), but each hop took a second.

**Fix.** The same. The wait grows with the certificates, to five minutes at most.

**Test.** `ALinkThatIsAdded.IsRefusedNowhereThoughALargeCertificateMustCrossThinLinks` loses 718 of 6,301 packets without the fix. With it 11 overflow, as the certificate itself fills each link for a second.

**Cost.** As there.
