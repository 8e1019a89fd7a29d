# missed-rotation-is-a-flood: a router that had missed a rotation took its neighbours for flooders

**State:** fixed.

**How it showed.** A tester kept a router off during a rotation and 250 orders. It came back, shut every link, lost all packets even after the reload with the new `operator.pub`, and at times called sound links `lossy`.

**Cause.** Each refused signature was charged to the neighbour as a forgery, and 200 close a link for a minute. A correct neighbour sends all orders and missing records again in each session, and every certificate that it is asked for.

**Fix.** A bad signature is not charged where it may only mean a later key: on a certificate, which comes only if asked for; on a record while the ledgers are compared; and on an order in a session's first minute.

**Test.** `ARouterThatRefusesHundredsOfOrders.*` was seen to fail before the fix. `ARouterThatRefusesHundredsOfRecords.*` fails with the libraries of a01601c2.

**Cost.** A neighbour that floods forged orders keeps its link up to a minute longer. Checking them takes no more than its 6% of a core.

**Second reader.** Let the router run on through the rotation and the 250 orders, in sessions over a minute old. No link was called `lossy`, and from 6 s after the reload no packet was lost.
