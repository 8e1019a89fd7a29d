# old-certificate: an old certificate hid a correct router, or closed a sound link

**State:** fixed.

**How it showed.** A neighbour sent a restarted router an old certificate of a third, twice a second. The stream to that one was out for 194 s, to the
end of the run. Sent in a burst, it made a correct neighbour shut their link, and 71% was lost.

**Cause.** Each certificate took all waiting offers out and put them in again. That forgot who had been asked, so the turn never passed to a correct
neighbour, or that one was asked hundreds of times.

**Fix.** Offers that a certificate does not settle keep their place and their question.

**Test.** `AnOldCertificate` and `OldCertificatesInABurst` in tests/hostile/certificates_test.cc. Both attacks fail without the fix, and pass with it.

**Cost.** None.

**Second reader.** By reading: offers that keep changing their serial go to the back of the line; an old certificate with its genuine advertisement
leaves the newer offers waiting; and the count of a neighbour's offers cannot fall below zero. No way through was found.
