# page-draws-a-live-router-dead: the page had a router as down that answered and forwarded

**State:** fixed.

**How it showed.** A tester cut one link of a router in a ring, and restarted that router and then its other neighbour. From then on the page had the router as down.

**Cause.** Around a router's start, a neighbour that has restarted since is taken to have had its link down. That outage ended only when the cut link came back.

**Fix.** A router's start explains an outage only if that ends within 15 s of it.

**Test.** `test_a_router_with_a_cut_link_is_not_dead_because_it_and_its_other_neighbour_have_restarted`.

**Cost.** Such a router's short absence is not drawn.
