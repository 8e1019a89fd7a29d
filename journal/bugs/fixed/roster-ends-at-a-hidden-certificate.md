# roster-ends-at-a-hidden-certificate: without the folder, a few routers passed for the mesh

**State:** fixed.

**Found by.** A tester of [the roster](confirm-forgets-the-mesh.md).

**How it showed.** With only `operator.pub` at hand, as for a file that was signed elsewhere:

- Five routers of thirteen had restarted behind a cut. `tally order` there exited with 0, and named one router as missing.
- Of seven routers only `e` and its neighbour ran. The socket of `e` showed no certificate but its own. `tally order`, and `tally pardon --despite-partition`, exited with 0 and no warning.

**Cause.** A router whose certificate was not shown was taken to have no further links.

**Fix.** The certificates that come with the signatures lead on too. While a router is missing, an order needs a quorum of the size that the routers give, as any answer does, and says how many it cannot name.

**Test.** `-k without_the_folder` in `test_roster.py`.

**Cost.** The roster is worked out again after each poll. No more questions are asked.

**Tried by a second tester,** on real routers. No order got a false 3: not with one router off, after a restart of the rest, beside a convict and a retired router, with a router yet to be installed, or after a mesh had shrunk from eleven to six.
But a site whose way out is convicted or is being pardoned [still gets a false 0](../open/roster-ends-at-a-convict.md).
