# old-tables-outlast-the-upgrade: the nftables tables of 0.2.0 kept dropping packets after an upgrade

**State:** fixed.

**How it showed.** Found by a tester. The old router had crashed, or a ruleset that was saved beside it was loaded, as at each boot. After the upgrade a device was taken out of `underlay_devices`, and still none of 200 packets left by it. After a clean stop they did.

**Cause.** The tables got [new names](../../decisions/locked-firewall.md), so nothing replaced the old ones any more.

**Fix.** The router looks for them each second, and removes them.

**Test.** `test_tables_that_were_saved_beside_0_2_0_go_each_time_that_they_are_loaded` in [test_host_firewall.py](../../../tests/e2e/test_host_firewall.py). It loads a file that was saved beside a01601c2, and fails without the fix.

**Cost.** Two questions to the kernel each second. After such a file is loaded, its rules apply for up to a second.
