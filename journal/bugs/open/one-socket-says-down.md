# one-socket-says-down: with one router's socket, the page calls running routers behind a failure down

**State:** not reached.
**Known issue:** `tally web` on one router, which is the default, calls routers down that are only out of its reach. It names no distant link that is down or drained, and keeps no record of the outage.

**How it showed.** A tester, in a browser, on the demo's lab. With `denver` crashed and one link cut, it called three running routers down too. Afterwards it said that nothing had happened.

**Cause.** By reading: a link that the map does not show as up counts as down, and a router whose links are all down does too. Past outages come only from the events of the routers that are asked.

**To try.** Call a router out of reach unless a neighbour that is in reach says that its link is down. Keep the map's outages in `History`.

**Test.** `test_a_router_behind_a_dead_one_is_not_called_down`, for the first part, is expected to fail.
