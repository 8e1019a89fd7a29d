# back-into-the-hole: traffic returns to a link that drops large datagrams

**State:** partly fixed.
**Known issue:** A link that drops large datagrams is no longer held once it has been the only way for a moment, and can then cost its traffic a second outage.

**How it showed.** Row 21 of `testbed/promises/promise-check`, in one run of eight. A firewall dropped datagrams of over 900 bytes. The stream was out for 1.2 s, went back, and was out for 2.25 s more.

**Cause.** The handshake and the ledgers are small enough to pass, so the link came up again after its hold-down.

**Fix.** A link that failed for giving datagrams up stays held until a padded probe as large as the largest of them has crossed, and its answer too. Like a hold-down, that ends after 1 s if there is no other way.

**Test.** `AStreamThatHasLeftALinkWhichDropsLargeDatagrams.DoesNotGoBack`: without the fix the stream has to leave that link twice.

**Cost.** Four padded probes a second while a link is so held. It carries no small packets either.

**Second reader.** A tester had a firewall drop large datagrams one way between real routers. The link stayed held, the stream was out once, and the link came up within a second of the firewall's end, as the only way too. A restart of the far router ends the hold early.
Another found row 21 broken again at bd5ab4d: a router's other links failed together, which ended the hold for good, and two streams went back for 0.9 s. `DoesNotGoBackAfterTheOtherWayWasDownForAMoment` is expected to fail.
Not yet attempted: to keep the doubt while the link is released, and hold it again when another way is back.
