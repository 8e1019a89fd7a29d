# noc-lockout: strangers at eight addresses keep an admitted NOC out

**State:** fixed.

**How it showed.** A tester opened 800 bare connections a second from eight addresses. Only 4 to 7 of the NOC's 20 questions were answered.

**Cause.** Handshakes are rationed, since they cost CPU, and the router could not tell a NOC from a stranger until one was over.

**Fix.** `tally` puts a pass into its first message, as the server's name. It is a hash of its public key, which TLS 1.3 never shows. The router looks for that before it spends anything, and counts such handshakes apart. A connection that sends nothing costs no budget. The pass admits nobody: the key is proven as before.
To favour addresses that had succeeded before was weighed. It fails just after a restart, and the pass does not.

**Test.** `test_strangers_at_many_addresses_do_not_keep_it_out`. It fails with the earlier programs.

**Cost.** One who has the mesh file or reads the NOC's traffic is no stranger, and can show the pass too. Another program that does not send it counts as a stranger until it has proven its key.
