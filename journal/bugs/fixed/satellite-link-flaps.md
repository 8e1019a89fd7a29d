# satellite-link-flaps: a sound link of 280 ms or more kept failing

**State:** fixed.

**How it showed.** A tester sent 100 packets a second over sound links of 300 to 350 ms one way, with no fault at all. The links failed again and again, became `unstable`, and lost 5 to 18% of their packets.

**Cause.** A session begins with a round trip of 100 ms, and measured only datagrams that were sent once. On so long a link every datagram was repaired before its receipt could come, so none was ever measured.
Each was given up after 0.6 s, and that failed the link. Samples were also cut to 0.5 s.

**Fix.** The receipt for a repaired datagram does not say which try it answers, but it bounds the round trip from above. The time stamps in the footers give a second figure, which no repair affects.
If the lesser of the two is longer than the sender waits before a repair, it becomes the round trip: at once in a session that has no sample yet, and otherwise on the third such receipt in a row.
Only then may samples exceed 0.5 s, up to 1.5 s. A longer link is not used anyway.

To back off as TCP does was weighed and not built. It cannot tell a long way from a lossy wire, and there quick repairs are what saves the packets.

**Test.** `ASatelliteLink.IsMeasuredStaysUpAndLosesNothing`. In 48 simulations at 280 to 700 ms, with and without a certified capacity, 40 gave a verdict. Now none loses a packet.

**Cost.** A neighbour that holds back its receipts and lies about the time can make its link's round trip 1.5 s, where it could make it 0.5 s. Its link then fails later, and its datagrams are kept longer.
That excuses no loss: neither the credit for an outage nor a packet's lifetime goes by this figure.
