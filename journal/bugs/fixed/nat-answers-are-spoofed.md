# nat-answers-are-spoofed: answers for a translated customer were dropped if they came by a second ingress

**State:** fixed.

**How it showed.** A tester showed it on real routers: with source NAT at an edge, none of 10 answers arrived. Without it, all did.

**Cause.** The router took every packet to one of the host's addresses for the host's own, before the kernel had undone the translation.

**Fix.** That check is gone. The router warns the firewall of every packet with another's source, as it did for those to customers, and the firewall drops what then reaches the host. `spoofed` is read from its counter.
Since the warnings now guard BGP and BFD alone, three gaps in them were closed. A later fragment has no ports, so it got no warning: now it spoils its datagram. A packet too short to be told from others never reaches the host.
And a warning held 8 bytes of the packet, which for BFD leaves little more than a checksum to guess, so a forger could have had the true sender's packets refused. It now holds 20, with both discriminators.

**Not chosen.** Asking conntrack from the router misses forwarded ports and later fragments. Keeping the check on hosts with no NAT means guessing which those are. Deleting a warning when it is heeded depends on the kernel's version.

**Test.** `test_an_answer_for_a_translated_customer_may_come_by_another_ingress` in [test_ways_back.py](../../../tests/e2e/test_ways_back.py), which fails before. The tests after it hold the guard shut.

**Cost.** A spoofed packet takes two writes, counts about a second later, and is no longer reported to its ingress as `undelivered`. A forged fragment keeps the true sender's datagram of that number from the host for a minute.
So `test_translated_addresses.py` gives each datagram a number of its own, and `test_open_edges.py` waits for the count.

**A second reader** checked those two tests, and `egresses_test.cc`, whose case of a customer's packet is now the firewall's to decide. They are as strict. The fix had let [a forged fragment in](forged-fragment-finishes-a-datagram.md).
A flood of forgeries, at the 80,000 a second that three cores let through, did not fill the warnings. Whoever can guess a packet's first 20 bytes past its IP header, as of some tunnels, can still have it refused.
