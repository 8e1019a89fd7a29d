# probes-shrink-the-links-mtu

**State:** not reached.
**Known issue:** If a probe crosses a path with a small MTU, the link's own datagrams are fragmented from then on. Where fragments are dropped, customers lose a second or more of packets, and the link can fail.

**How it showed.** A tester lowered the MTU of the one of two equal paths that the link did not use. A customer lost 1,800 to 3,000 packets. Without probes it lost none.

**Cause.** `open_probe_socket` uses `IP_PMTUDISC_PROBE`, which ignores the path's MTU but still stores what ICMP says. The link's socket obeys that.

**To try.** Give the probes a route of their own by a mark, or have the link go by its own measure of size. `IP_PMTUDISC_INTERFACE` stores nothing, but leaves DF clear in IPv4.

**Test.** [Its script](../../../tests/finds/probes/probes-shrink-the-links-mtu) is expected to fail.
