# transparent-proxy-is-refused: an egress drops what is meant for its transparent proxy

**State:** not reached.
**Known issue:** If an egress hands a customer's address to a local socket by a firewall mark, as a transparent proxy does, connections from the mesh are dropped as broadcasts.

**How it showed.** A tester marked TCP for one address, with a rule to a table that has `local default dev lo`. Connections from the LAN reached the proxy, and none from the mesh.

**Cause.** The chain `to_this_host`, in `src/daemon/firewall.cc`, looks the destination up without the mark, and takes all that is not local for a broadcast.

**Test.** `test_a_transparent_proxy_at_an_egress_gets_connections_from_the_mesh`, in `tests/e2e/test_hosts_open_bugs.py`, is expected to fail.
