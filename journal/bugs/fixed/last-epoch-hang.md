# last-epoch-hang: one record made a router loop until its memory was gone

**State:** fixed.

**How it showed.** A liar stepped a neighbour's clock to February 2106, and in second 2^32 - 1 handed it one declaration. The call never returned.

**Cause.** `Epochs::on_record` counted up to the present epoch in 32 bits, and that was the largest number. A router stepped to any time that a
neighbour showed.

**Fix.** The loop counts in 64 bits, and a router steps to no time after second 4,000,000,000.

**Test.** `ALiarsFarTimeDeathTest` in tests/hostile/lure_test.cc. Its two `TheLastEpoch` cases fail without the fix, and pass with it.

**Cost.** A router with a wrong clock cannot join a mesh after 2096.

**Second reader.** Read every use of an epoch in the core for another loop, and found none. With the bound on steps those two cases no longer reach
the loop, so `WallClocksNearTheLastEpochDeathTest` was added: all routers boot ten seconds before the wrap, and take declarations all through it. So
were lures to second 9, to 2^31 and to just below the bound. Nothing hung or crashed. The tests' guard is now CPU time, and not an alarm.
