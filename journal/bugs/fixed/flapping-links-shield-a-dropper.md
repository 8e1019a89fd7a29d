# flapping-links-shield-a-dropper: 32 `unstable` links left a hub no slot for a dropper

**State:** fixed.

**How it showed.** A tester had the 32 access routers of each of two hubs crash five times. The router between the hubs then dropped 10% for over a minute, and nothing was excluded.

**Cause.** An author had 32 slots for all its verdicts. Verdicts on different links cannot be merged, so they kept every slot for their whole probation.

**Fix.** An author has one more slot for each certified link, which takes that link or a segment that begins with it. Links move there once half of the common slots are in use, and segments when all are.

**Test.** `AnAuthorWhoseLinksAreAllUnstable`. `AVerdictInALinksSlot` lifts one after its link has left the certificate.

**Cost.** A liar can make others obey four more verdicts for each of its links, and relay one more record in 30 s. Earlier releases refuse a record in such a slot.

**A second reader** saw the tests of the last fix fail without it.
