# large-certificates: a restarted router lacked certificates for a minute

**State:** fixed.

**How it showed.** With 50 certificates of 100 kB, a router with one link restarted, and its stream lost 77% of the next 74 s. There was no attacker.

**Cause.** The neighbour's stream holds 4 MiB. Answers beyond that were dropped, and a certificate may be asked for only once.

**Fix.** Such answers wait until the stream has room.

**Test.** `LargeCertificates` in tests/hostile/certificates_test.cc fails without the fix, and passes with it.

**Cost.** None.

**Second reader.** Tried to overrun the asker's side instead, with 110 certificates of 120 kB over a link of 1 ms without a capacity. No session was
closed, and the stream was out for 3 s, the crash included.
