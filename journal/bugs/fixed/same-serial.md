# same-serial: a certificate with a serial that was already in use had no effect

**State:** fixed.

**How it showed.** keygen's folder came back from a backup, and the next change got the serial of the lost one. The reload succeeded, and
ignored the certificate.

**Cause.** Serials counted up from what the folder held, and routers tell certificates apart by serial.

**Fix.** A changed certificate gets the time in seconds as its serial, or the last serial plus one if that is more. A reload refuses another
certificate with the serial in use.

**Test.** `tests/e2e/test_reloads.py -k 'same_serial or backup'`. They fail without the fix, and the case that first showed the bug passes.
`keygen_test.cc` now expects a higher serial, and not the next.

**Cost.** Such a serial takes five bytes on the wire, not one. After a restore, keygen needs a clock that is later than at the lost change.

**Second reader.** Broke the first mend, which was only the refusal. After a restart the router used the new certificate, while the others
kept the old one of that serial, and went on routing a prefix that was withdrawn. Hence the serials by the clock.

**Second reader, of this fix.** By reading: an unchanged certificate keeps its serial, and first certificates still have 1, so labs are as
before. The clock fits 32 bits until 2106, and a wrong one cannot lower a serial. But serials that a clock far ahead has issued stay ahead,
and a backup can then repeat one; the guide now says to fetch the routers' certificates after a restore.
