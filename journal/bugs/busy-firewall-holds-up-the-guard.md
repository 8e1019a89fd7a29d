# busy-firewall-holds-up-the-guard: a huge firewall that keeps changing holds up the start, and each change of the guard

**State:** not reached.
**Known issue:** Beside 20,000 nftables chains and about 100 changes a second, an edge does not start, and one that runs keeps its old firewall rules with no alarm, until the changes pause.

**How it showed.** A tester suspected it. With 20,000 chains on the host, `tallyd --check` took 0.25 s at about 30 changes a second, and had not ended after 10 s at about 100.
A running router lost no packet. But after a reload with a new wire it spun on half a core, raised no alarm, and needed all 15 s to stop. It then did not start.

**Cause.** libnftables reads all the host's chains before it makes the draft, and so does the router when it reads that back. Each begins again at any change.

**Fix.** None yet. The draft could be made in an empty network namespace, but the service has no right to make one. The router could write netlink itself, in place of nft's text.

**Test.** `test_the_firewall_is_made_beside_many_chains_that_keep_changing` in `test_host_firewall.py` is expected to fail.
