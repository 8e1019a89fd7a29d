# dissector-trains: the dissector called joined datagrams malformed

**State:** fixed.

**How it showed.** Found by a tester, in a capture on a router with the default `offloads`.

**Cause.** The kernel shows a train of datagrams as one, and the dissector read it as one.

**Fix.** It finds the second datagram's header, by the sender and the counter, and cuts the train at that size.

**Test.** `test_a_train_of_datagrams_that_an_offload_has_joined_is_read_as_several`. The tester's capture now has 177 trains, and none is malformed.

**Cost.** None. A train that begins with a greeting, or whose first two datagrams are one and the same, is not cut.

**Second reader.** A tester read the change and saw no way to break it, but did not run it.
