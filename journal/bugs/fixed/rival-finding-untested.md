# rival-finding-untested: a router that learnt of a higher `f` late could lack a conviction for good

**State:** fixed.

**How it showed.** A second reader noted that [a rival finding](../../decisions/findings-by-offers.md#rival-findings) is neither fetched nor shelved, and that no test had one round a pardon or a higher `f`. The tests showed a bug with the latter.

**Cause.** A router declines blame that its own finding makes needless. When `f` rises, each router offers its blame once more, 2 s later. A neighbour that learns of the new `f` later than that declines again, and then its own finding falls.
It lacked the conviction until a session ended. A pardon has no such gap, as it crosses the link ahead of the offer.

**Fix.** For each session a router remembers the keys of up to 4,096 records of blame that it has declined, and asks for them when its `f` changes.

**Test.** `ARivalFinding.*`. The two about a higher `f` fail without the request. It was not played on real routers.

**Cost.** Those keys, and one more copy of each such record at a change of `f`.

**A tester** read the change and found no fault, but did not play it on real routers.
