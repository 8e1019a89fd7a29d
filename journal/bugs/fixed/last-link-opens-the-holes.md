# last-link-opens-the-holes: transit traffic returns to a router that drops large datagrams

**State:** fixed.

**How it showed.** Found by a tester, in row 21 of `promise-check`, in one of two runs of `firewall`: a stream lost 152 of 302 packets, 29 s after the filter began. Four links to q1 were held. The fifth failed at second 194.32, and by 194.46 the four were up.
The stream went through q1 again until they were closed, at 195.01.

**Cause.** A held link [is released](back-into-the-hole.md) when it is the only way between its ends. It is then advertised like any other, and so also draws routes that have another way.

**Fix.** Such a link is advertised as drained until a large probe has crossed, so only traffic with no other way takes it.

**Test.** `AStreamThatHasLeftALinkWhichDropsLargeDatagrams.DoesNotGoBackWhenTheRouterBehindItLosesItsLastLink`, in the simulator. It loses 0.3% without the fix, and nothing with it.

**Cost.** `tally show neighbors` calls that link drained meanwhile. One more advertisement when the doubt ends.

A second reader found the edited test as strict as before.
