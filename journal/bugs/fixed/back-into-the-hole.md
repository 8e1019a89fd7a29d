# back-into-the-hole: traffic returns to a link that drops large datagrams

**State:** fixed.

**How it showed.** Row 21 of `testbed/promises/promise-check`, in one run of eight. A firewall dropped datagrams of over 900 bytes. The stream was out for 1.2 s, went back, and was out for 2.25 s more.

**Cause.** The handshake and the ledgers are small enough to pass, so the link came up again after its hold-down.

**Fix.** A link that failed for giving datagrams up stays held until a padded probe as large as the largest of them has crossed, and its answer too. Like a hold-down, that ends after 1 s if there is no other way.
The doubt then stays, and the probes go on. When another way is back and none has crossed, the link is closed and held again, within 0.3 s on average: a coin is tossed every 0.2 s, so that two such links do not both give way each time.

**Test.** `AStreamThatHasLeftALinkWhichDropsLargeDatagrams.DoesNotGoBack`: without the fix the stream has to leave that link twice. `DoesNotGoBackAfterTheOtherWayWasDownForAMoment` was expected to fail. `TwoLinksThatDropLargeDatagrams` guards against their taking turns.

**Cost.** Four padded probes a second while a link is so held. It carries no small packets either. To hold it again counts as one more failure of that link, and loses the packets that are on it. The far end counts the lost probes against the wire.

**Second reader.** A tester had a firewall drop large datagrams one way between real routers. The link stayed held, the stream was out once, and the link came up within a second of the firewall's end, as the only way too. A restart of the far router ends the hold early.
Another found row 21 broken again at bd5ab4d: a router's other links failed together, which ended the hold for good, and two streams went back for 0.9 s. The doubt has been kept since.
A third ran the kept doubt on real routers. As the only way, and beside a second such link, the link carried small packets without an outage for the minute after the large ones had stopped.
When the other way was down for 10 s, the large stream did not go back afterwards. In those 10 s, though, the link failed again, became `unstable`, and then carried no small packets either.
