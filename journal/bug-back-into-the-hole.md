# back-into-the-hole: traffic returns to a link that drops large datagrams

**State:** open.
**Known issue:** A link that passes small datagrams but drops large ones comes back up after it has failed, and costs its traffic a second outage.

**How it showed.** Row 21 of `testbed/promises/promise-check`, in one run of eight. A firewall dropped datagrams of over 900 bytes. The stream was out for 1.2 s, went back, and was out for 2.25 s more.

**Cause.** Not traced. It seems that the handshake is small enough to pass, and one failure is held against nobody.

**Tried.** Not yet attempted. A lead: a link that failed for want of receipts must carry a full-sized datagram before it is used again.

**Test.** `AStreamThatHasLeftALinkWhichDropsLargeDatagrams.DoesNotGoBack` is expected to fail. On seeds 1 to 6, the stream has to leave that link twice.
