# lossy-hubs: in a large, busy mesh under attack, sound segments through its hubs became `lossy`

**State:** fixed.

**How it showed.** In the acceptance scenario `excuses`, 198 sound segments were `lossy`, where none may be. Nobody was blamed. It held at `077908e`, so a fix caused this.

**Cause.** [Shunning](../open/congestion-excuse.md). Some 300 of the 640 routers are `congested`, so nearly every route had one to leave, and traffic wandered over ever new routes.
When two hubs were excluded, the spare links between their sites, of 326 kbit/s, got hundreds of new segments in one interval. Their summaries came due together, 80 left in a second, repeats doubled the crowd, and after 15 s unanswered they were debits: [starved-summaries](starved-summaries.md), with no router asking for it.

**Fix.** The part of shunning that did this is undone: while more than 64 routers are `congested`, none is shunned for that. Traffic then moves by its loss, as before shunning. And a repeat no longer joins a summary of its segment that still waits.

**Tried.** One run each, as a run takes an hour of one core. The last row was chosen for removing the cause; the rows above it only make the crowd a little cheaper.

| code | sound, but `lossy` | `bypass_s` |
|---|---|---|
| `3cf7df2` | 198 | 12.4 |
| no shunning of `congested` | 0 | 65.7 |
| and victims get four fifths of a link again | 0 | 66.2 |
| shunning, with no repeats behind a waiting summary | 3 | 12.4 |
| and a router's own summaries take more turns | 79 | 12.7 |
| the fix | 0 | 12.5 |

The late bypass is [another bug](../open/large-victim-stays.md).

**Test.** `excuses` no longer may have a sound segment `lossy`. `ACongestedRouter.IsLeftOnlyWhileFewOthersAreSo` shows the rule.

**Cost.** In a mesh that is so full, or whose attackers can flood 64 routers until they are `congested`, traffic that loses nothing stays with a dropper that calls itself so. How up to 64 `congested` hubs fare at 640 routers was not run.

**Second reader.** A tester read the rule, and did not run `excuses`. In a model of steering alone, traffic does not merely stay: with the 65th `congested` router, all that had left such a dropper goes back to it within a minute (`ACongestedRouter.DoesNotGetBackWhatLeftItWhenManyOthersAreSoToo`, expected to fail).
That is no worse than before shunning, and meshes of up to 64 routers are untouched.

**Again, by doubts.** Traffic that shunned the routers of a `lossy` segment [crowded thin links in the same way](../../decisions/thin-links.md). In a full mesh it no longer does.
