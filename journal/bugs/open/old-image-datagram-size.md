# old-image-datagram-size: a router with an old `datagram_bytes` lost its traffic, and blamed the wire

**State:** partly fixed; the rest was tried and failed.
**Known issue:** If a router comes back with an old `datagram_bytes` of over 1,472 while its neighbour still accepts that size and a later router does not, its full-sized packets are dropped there as `too_big`, and that segment becomes `lossy`.

**How it showed.** Found by a tester. After `datagram_bytes` had been lowered, a router came back with its old `tallyd.yaml`. It was `running`, its streams lost 70 to 100%, both its sound links became `lossy`, and its alarms spoke of the wires' MTU and rate.

**Cause.** The sizes were not in the handshake, so the links came up, and the far ends discarded what was too large.

**Fix.** A tagged greeting says what its sender sends and accepts. If the two ends do not fit, no session opens, and `tally show neighbors` says why at both. The router is then only a failed one.

**Second fix.** A router sends no neighbour a packet that it would refuse, and counts it as `too_big`. In two minutes of the second reader's case, below, the link stayed in use, and only the segment that loses the packets became `lossy`.

**Tried**, on real routers, to save those packets. An ingress that halves what exceeds its first neighbour's size delivered all 1,500. But with a second old router on the way it lost all, and in a healthy mesh a neighbour that lied of its size had every full packet halved, which opens [swapped-halves](../fixed/swapped-halves.md) on any route.
A relay that gives no link to a router that sends more than another neighbour accepts did nothing if a second relay lay between; and while the size was being lowered, one lying neighbour cut its sound link. Neither was kept.
A neighbour's word cannot settle the size. It belongs in the certificate, which an old image follows, and that is a new format.

**Test.** `test_a_router_with_an_old_size_of_datagrams_gets_no_link_and_both_ends_say_why`. In the tester's case nothing becomes `lossy`, and transit goes round the router with no loss.

**Cost.** Six bytes in a greeting; a router that does not send them is refused. The router's customers get nothing until its file is mended, where a few small packets used to pass.

**Second reader.** A tester brought an old image back beside a neighbour that still accepted the old size, while the next router no longer did. All links came up, none of 2,000 full-sized packets arrived, and the sound link between the other two became `lossy` and `unstable`, with no alarm. `test_a_relay_sends_no_neighbour_the_large_datagrams_of_an_old_image` fails without the second fix, and its last check, that the packets arrive, is expected to fail.

A tester ran the second fix on five real routers, with one and with two relays that still accepted the old size. Three streams beside the large packets lost nothing, where they had lost up to all of theirs, and no link got a verdict.
Three or four segments became `lossy`: all that the large packets tried, also those that begin at the relay. While all routers still accepted the old size, nothing was lost. The changed test is stricter than before.

**Third fix.** Every router now takes any frame that a datagram of the usual 1,472 bytes holds, whatever its own size, and cuts it into a train for each link. So an old image of up to that size loses nothing, and the test demands that. Its case of 2,000 bytes is still expected to fail.

**Weighed,** to make that bound 9,000 bytes. A liar could then send such frames into any mesh, and one of them holds a link of 300 kbit/s for its dead time. A link would first have to send a train piece by piece, at its capacity. That was not built.

A second reader found the edited test as strict as before.

**Traced,** on that test's three routers, with pings of 1,900 bytes. After 500 of them `lossy:a:b:c` came. None had arrived, and the relay had counted 748 packets as `too_big`, test copies included. The verdict is true.
