# restarted-feeder-is-heard: `tally explain` said that an honest router had filled its link with junk

**State:** fixed.

**How it showed.** Found by a tester. A neighbour handed a hub 340% of a link, crashed as the surge ended, and was back 5 s before the hub was `congested`.
`tally explain` took it for a witness that had sent nothing: "The rest is hub's own: its customers' packets, or junk."

**Cause.** It heard any neighbour that had run since before the verdict. But the overflow comes 5 to 15 s earlier, or more.

**Fix.** A neighbour that started within a minute before the verdict can still bear it out, but counts as not heard. That does not hold if the router and its other neighbours, as far as they are asked, started within 10 s of it, as in a mesh that has just come up.

**Test.** `test_congested.py -k does_not_refute` fails without the fix.

**Cost.** A router that bluffs within a minute of a neighbour's start gets the reading `unclear`, and not `unfounded`. If all its neighbours restart together in that time, they are told from a new mesh only if the router itself is asked.

**Second reader.** A tester ran the first case again on real processes. The neighbour that had restarted counted as not heard, and nothing was said of junk.
