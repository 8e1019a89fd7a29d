# noc-misses-a-pardon: a NOC took a dead key for its router's

**State:** fixed.

**Found by.** The first case was left over from [confirm-forgets-the-mesh](confirm-forgets-the-mesh.md). A tester showed it, and found the second.

**How it showed.** `tally show status --mesh` counted a router as heard whose key a pardon had killed, though the others that it heard held that pardon:

- if its first connection to each router was closed;
- or after `--disown`, while the routers still held a thief's pardon, which they listed before the true one.

**Cause.** A failed question for pardons was ignored. And a pardon that did not verify ended the reading of that router's list.

**Fix.** Before it asks for statuses, the NOC asks again those that have not told their pardons. One that fails again counts as silent. A disowned pardon is skipped, as it is on a socket.

**Test.** `test_noc_pardons.py`.

**Cost.** None: a router that is down gets the second question in place of the one for its status.

**Tried by a second tester,** on real routers. A NOC heard all after a pardon and two rotations, and with all or half of the routers at 0.4.0. A paused router cost 2.1 s, as with 0.4.0. Meshes of over 64 routers were not tried.
