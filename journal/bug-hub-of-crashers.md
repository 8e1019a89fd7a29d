# hub-of-crashers: a hub that never failed was `unstable` as a whole, because three neighbours kept crashing

**State:** fixed.

**How it showed.** A tester had three neighbours of a hub crash four times each. Once the links' verdicts were lifted the hub was `unstable` for 10 minutes, and traffic that had nothing to do with them left it.

**Cause.** The segments through the hub had overdrawn their rations, and each verdict counted against every router but its author. No `f` others explained all three.

**Fix.** A verdict for an overdrawn ration says whom it *spares*: the routers whose links in the segment have not failed lately, or only toward a router that was left in a smaller island, as in [cut-twice](bug-cut-twice.md).
The segment is excluded as before. Any other verdict spares nobody, nor does this one if the segment has offended in another way too.

**Test.** `AHubWhoseNeighboursKeepCrashing`, with crashers at the segments' ends and inside them. `AHubWhoseOwnLinksKeepFailing.IsStillCalledUnstable` is the control.

**Cost.** A new field in a declaration. A router that resets only links by which it cuts off smaller islands is not `unstable` as a whole for that. It is their only way, and each of those segments is still excluded.
