# suppress-rule-makes-the-host-deaf-in-ipv6

**State:** not reached.
**Known issue:** With a `suppress_prefixlength 0` rule before a table that leads into the mesh, the edge's own host drops IPv6 packets from the mesh as spoofed. IPv4 and customers work.

**How it showed.** A tester pinged such a host on Linux 7.3, and got no answer. No other kernel was tried.

**Cause.** The guard's `fib saddr . iif oif missing` is true there, though the kernel routes that source by `tally0`. It seems to be a fault of recent kernels.

**To try.** Have the guard ask the kernel about IPv6 pairs and ICMP, as `admit_detours` and `admit_askers` do for others.

**Test.** [Its script](../../../tests/finds/hosts/suppress-rule-makes-the-host-deaf-in-ipv6) is expected to fail. It is skipped on kernels before 7.0.
