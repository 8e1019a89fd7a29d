# forged-fragment-finishes-a-datagram: a host took a datagram whose end came from a forger

**State:** fixed.

**How it showed.** Found by a second reader. b sent the first fragment of a datagram to a's host, and c sent the rest in b's name. The host read c's bytes: in IPv4, and in IPv6 if it tracked connections.

**Cause.** Since [nat-answers-are-spoofed](nat-answers-are-spoofed.md), a forged fragment only bears a priority. The kernel gives a whole datagram that of its first fragment, which had passed before the warning came.

**Fix.** The firewall notes each datagram for the host that begins without that priority, and drops its later fragments if they bear it.

**Test.** `test_a_forged_fragment_does_not_finish_a_datagram_that_its_true_sender_has_begun` in [test_ways_back.py](../../../tests/e2e/test_ways_back.py), which fails before.

**Cost.** A note for each fragmented datagram to one of the host's addresses. Beyond a million a minute, new ones are refused. Datagrams to other addresses are not noted, even if the host translates those to its own.
