# refused-order-never-resent: an order stayed at one router if its neighbours found it a moment too early

**State:** fixed.

**How it showed.** A tester signed an order 63 s ahead, and handed it over until a router took it. Its neighbours, 0.2 s behind, refused it, and were never sent it again.

**Cause.** An order was sent once in each session.

**Fix.** One that is dated over 30 s ahead is sent again when it is only 30 s ahead. That follows from its date, so it holds after a restart too.

**Test.** `AnOrderThatNeighborsFoundTooEarly.IsSentAgain`.

**Cost.** One more message on each link, for such an order only.

**Second reader.** The test fails without the second sending. The tester's script holds on real routers.
