# flush-opens-the-egress: a reload of the host's firewall let packets from the mesh onto a wire

**State:** fixed.

**How it showed.** Found by a tester. Through 100 reloads, 35 to 60 of 140,000 forbidden packets passed.

**Cause.** The table was put back only after the kernel's notice of the flush.

**Fix.** The kernel locks the table, under a name that a saved ruleset cannot collide with: see [locked-firewall](../../decisions/locked-firewall.md). The gate that held packets meanwhile is gone, with `firewall_missing`.

**Test.** `test_nothing_passes_while_the_ruleset_is_flushed` in [test_host_firewall.py](../../../tests/e2e/test_host_firewall.py), which fails with the programs of a01601c2. `test_the_rules_outlast_a_flush_of_the_hosts_own_firewall` is back in test_egress_host.py, as in 0.1.0.

**Cost.** `nft list table` cannot name the table. A ruleset that is saved as JSON loads only without it.

**Second reader.** A tester saved the ruleset under traffic, plain and with `-s`, `-n` and `-a`, and each loaded. A JSON file that begins with a flush loaded beside a01601c2, and no longer does.
The new names led to [old-tables-outlast-the-upgrade](old-tables-outlast-the-upgrade.md). For the edited tests, see [locked-firewall](../../decisions/locked-firewall.md#a-second-reader).

**Second reader.** The play `hosts` is stricter for row 79 than it was. It demands 5, 10 and 15 drops by the rule for wires, where 5 by any rule would do, and still that nothing reaches the far end. A run held rows 79 to 81.
