# replay-without-room: packets of a run that found no room were delivered as often as they came

**State:** fixed.

**How it showed.** One ingress has 306 runs, and each packet comes twice. The egress delivered 356.

**Cause.** It keeps 256 runs for an ingress, and passed the packets of any other unchecked.

**Fix.** Further runs are kept as spares, with no reports and no gaps: a packet passes only if its number is higher than the last. A spare becomes an ordinary run when there is room. Beyond 4,096 runs of one ingress, packets are dropped.

**Test.** `ATapedPacket.IsDeliveredOnceThoughItsIngressHasMoreRunsThanAreReportedOn` fails without the fix.

**Cost.** An ingress that sprays runs can take 16 times as many entries at an egress, about 1 MB.

**Second reader.** By reading only: a spare that becomes an ordinary run still refuses its earlier numbers, and only the ingress itself can open runs, so nobody can use up another's 4,096.
