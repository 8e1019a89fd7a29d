# mixed-datagram-bytes: routers that differed in `datagram_bytes` cut each other off

**State:** fixed.

**How it showed.** Found by a tester, and by another. In a rolling restart from 1472 to 1452, the first router kept no link, and sound links became `lossy`. `tally keygen` made that change by itself when a router with an IPv6 address was added.

**Cause.** One number said both what a router sends and what it accepts, so there was no way from one value to another.

**Fix.** `accept_datagram_bytes` says what is accepted and passed on. `tally keygen` keeps the size in use unless the mesh file names another, keeps the old size accepted when it is lowered, and refuses a step that routers cannot take one at a time. To accept any size was rejected: a compromised router could then have a correct one send what its next wire loses.

**Test.** `test_datagram_bytes_can_be_lowered_one_router_at_a_time` in tests/e2e/test_underlay.py, and `KeygenTest.KeepsTheSizeOfDatagrams...` and `ChangesThatSize...`.

**Cost.** A new key, and two rounds of restarts for a change. Until the second is over, a compromised router can have others send the larger size. A first IPv6 link carries fragments, with an alarm, until the size is lowered. Files written by hand must set the key themselves.

**Second reader.** A tester lowered four real routers from 8,000 to 1,400 bytes, one at a time, and at each step overloaded a shaped link with UDP and TCP while one router lost 1% of its datagrams. Traffic flowed at every step, and no datagram was refused as malformed. The test of the rolling change fails on the older build.
