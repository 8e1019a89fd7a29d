# long-link-returns-late: after a crash behind a link of over half a second, traffic is back a second late

**State:** not reached.
**Known issue:** After a restart behind a link of 550 to 700 ms, traffic can take 4 s to come back, where the runs' checks allow 3.

**How it showed.** [A tester's runs](../../runs/runs-seals-and-answers.md) on real routers, at 550 ms; 0.3.0 does the same. The simulator shows it at 700 ms, in 6 crashes of 10, and not at 550.

**Cause.** Not traced. The handshake, the ledger and the map probably each wait for a round trip of the one before.

**To try.** Send the ledger's inventory and the advertisement with the handshake's last message.

**Test.** `test_traffic_is_back_within_3_s_of_a_restart_behind_a_long_link` is expected to fail.
