# newer-frr-sees-the-discard-routes

**State:** not reached.
**Known issue:** From FRR 10.2 on, `redistribute kernel` announces a stopped edge's discard routes. A customer with a second edge then stays with the stopped one.

**How it showed.** A tester built FRR 10.3 and 10.7.1. The customer had no answer 30 s after the stop. With Debian 12's FRR 8.4 it moves.

**Cause.** The discard routes have the protocol `kernel`, which zebra used to pass over, and now reads.

**To try.** Find a mark that zebra still passes over, or give the guide a route map that leaves them out.

**Test.** None in the suite: Debian 12 has no such FRR.
