# unsigned-offers: forged offers were held against a correct neighbour

**State:** fixed.

**How it showed.** In a mesh of 250 routers, a neighbour offered a restarted router an unsigned advertisement of each. That router shut its link to a
correct neighbour, and lost all its traffic.

**Cause.** The forgeries were found when the correct neighbour's certificates came, and every fault that is counted during a message is laid on its
sender.

**Fix.** `Flooding::redeem` charges whoever made the offer.

**Test.** `UnsignedOffers` in tests/hostile/certificates_test.cc fails without the fix, and passes with it. It takes 15 s, so its control, which
passes either way, now runs only by hand.

**Cost.** None.

**Second reader.** Followed every path from a certificate to a counter: none counts a fault of another's against its sender. Closing the forger's link
during the walk changes no list of offers. No way through was found.
