# busy-firewall-holds-up-the-guard: a huge firewall that keeps changing holds up the start, and each change of the guard

**State:** fixed.

**How it showed.** A tester suspected it. With 20,000 chains on the host, `tallyd --check` took 0.25 s at about 30 changes a second, and had not ended after 10 s at about 100.
A running router lost no packet. But after a reload with a new wire it spun on half a core, raised no alarm, and needed all 15 s to stop. It then did not start.

**Cause.** libnftables reads all the host's chains before it makes the draft, and so does the router when it reads that back. Each begins again at any change.

**Fix.** Neither reads the host's chains now. If its last command lists one chain, the library reads only of that chain's table. So the draft has an empty chain, which is listed after the commands that make and delete it.
The router asks for the draft's chains by name. The rules are still replaced in one transaction, and `nft list ruleset` shows the same ones as before.

Seconds of CPU for `tallyd --check` beside 20,000 chains, on a crowded machine, with the changes made on another core. The old program ran once for each row, and the new one three times.

| pause between changes | before | after |
|---|---|---|
| no changes | 0.16 | 0.04 |
| 10 ms | stopped at a limit of 2 | 0.04 to 0.05 |
| 1 ms | the same | 0.04 |
| 0.1 ms | the same | 0.04 |

| other option | why not |
|---|---|
| Make the draft in an empty network namespace | The service has no right to make one |
| Write netlink in place of nft's text | A second compiler of rules to keep right |
| Delete the draft by name, and then list its chain | Tried. The library refuses the listing, and so the deletion. It accepts a deletion by handle |

**Test.** In [test_host_firewall.py](../../../tests/e2e/test_host_firewall.py), `test_the_firewall_is_made_beside_many_chains_that_keep_changing` and `test_a_router_starts_and_guards_a_new_wire_beside_many_chains_that_keep_changing`.

**Cost.** One question to the kernel for each of the router's chains. The fix rests on how libnftables fills its cache, which is not documented, and was tried only with Debian 12's 1.0.6.
A change during the reading of the draft itself still makes that reading begin again, but its length no longer depends on the host's chains.
