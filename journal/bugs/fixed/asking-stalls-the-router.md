# asking-stalls-the-router: `tally explain` took the asked router's link down

**State:** fixed.

**How it showed.** With 72 routers of 6,500 prefixes each, a full status took 0.36 s, and the dead time is 0.25 s.

**Cause.** A status is written in the forwarding loop, and held every prefix of every certificate. `route_of` made a full status
too, for the sake of a few names.

**Fix.** A status lists eight prefixes of each router, and skips the others unparsed (`wire/abridged.h`). So does the search for
the name of a router whose certificate is unknown. `route_of` makes no status.

**Test.** `tests/e2e/test_asking_does_no_harm.py`, which counts allocations and not time. Its first test fails without the first
fix, and its second with only the first.
In the first case, run again, a full status took 0.01 s, and `explain` and 20 loads of the page cost no link and no packet.

**Cost.** A status no longer lists all prefixes.

**Second reader.** The first fix still parsed every prefix. For 640 certificates of 6,500 prefixes, that alone took 290 to 350 ms
of CPU, which is more than the dead time. Skipping them takes 19 to 31 ms. The rest of a status of that size took about 35 ms when
the bug was found. No mesh of 640 processes was asked.
Another only read the change, and found nothing. The later command `advertisement` hands over one certificate at a time, unparsed.
