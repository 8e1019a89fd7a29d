# corrupting-wire-is-excused: bad UDP checksums counted as an overflow, which excuses every wire

**State:** fixed.

**How it showed.** Found by a tester. A box flipped a bit in 10% of a wire's datagrams. No verdict came in 40 s, and the receiver counted `udp_receive_overflow`, whose alert asks for another core.
Four corrupt datagrams a second on one wire also hid another that dropped 10%.

**Cause.** The kernel has one count of drops for a socket (`SK_MEMINFO_DROPS`). Bad checksums raise it, and so do IPsec's policy and a cgroup's filter. Any rise was taken for an overflow.

**Fix.** [SocketDrops](../../../src/daemon/net/socket_drops.h) calls a rise an overflow only if the socket may have been full since the last count, or the kernel has lacked memory for UDP. The rest is `udp_receive_error`.

| weighed | why not |
|---|---|
| `SO_RXQ_OVFL` | It is the same count |
| Subtract the host's `InCsumErrors` | Those of other sockets would hide a real overflow, and a sound wire would get a verdict |
| Demand a rise of the host's `RcvbufErrors` | One other program that does not read its socket brings the bug back |

**What is left.** In doubt a drop is an overflow. So it is before Linux 5.11, which does not count the lack of memory apart, and where the socket is held to a few hundred KB and about 18 datagrams come at once.

**The other counts.** The TUN device's drops count a joined TCP packet as one, which the kernel does not tell apart; no excuse rests on them. A socket's count wraps at 32 bits, and is summed by its rises.

**Test.** `test_bad_checksums_excuse_no_wire` in [test_spoiled_datagrams.py](../../../tests/e2e/test_spoiled_datagrams.py), which fails with the programs of 6ca0de75, and [socket_drops_test.cc](../../../tests/daemon/socket_drops_test.cc).

**Cost.** One system call for every 230 datagrams of a backlog, and two files of `/proc` at each count that has risen.
