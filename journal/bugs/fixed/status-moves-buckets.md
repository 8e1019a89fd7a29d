# status-moves-buckets: a question changed the router

**State:** fixed.

**How it showed.** In a review. `Router::status() const` made steering's state for every egress, drew random numbers, and could move buckets. It also brought the route table up to date, and posted the segments' counts.
A simulated run that was asked every 0.7 s left other records than one that was not.

**Cause.** Routes are found when a packet needs them, and the status went the same way. `const` did not reach behind the pointer to the parts.

**Fix.** The status reads the parts as `const`. Routes come from a `steer::Forecast`, which runs the same code on a copy of the table and of the one egress's buckets. The socket's `route_of` does too.
`show segments` leaves out the packets that are not yet posted, of the last half second.

**Not chosen.** To show only the routes in use: `tally path` would have no answer for an idle egress, and an old one after a change of the map.

**Test.** `AQuestion.LeavesARunAsItWouldHaveBeen`.

**Cost.** A router without customers searches its map once for each status, and not once for each change. A full status finds the routes to idle egresses again each time.
