# clear-leaves-a-doubt: a confirmed `clear` left traffic on its detour

**State:** fixed.

**How it showed.** In four ways.

| | traffic stayed away for |
|---|---|
| After `tally clear c`, or `clear c d`, the ingress still doubted c's neighbours | a day |
| The ingress restarted in the same minute of the clock as the last loss and the order | 14 minutes |
| It restarted within a second of storing the order | a day |
| It was away until the order's end | a day |

**Cause.** An ingress has two memories. A suspicion knew its route and its date, and was forgiven by those at every review. A doubt knew neither, so it ended only for the very router that was named, and only once, when the order was new.
And a suspicion's date was stored rounded up to the minute, so after a restart it seemed later than the order.

**Fix.** Both rest on a `Trouble`: the route and the time of the last harm. One rule forgives both, at every review, for as long as the order is held. That deletes `end_doubts`. A pardon forgives doubts by their route too.
The date is stored to the nearest second. When a doubt ends, its traffic probes its home at once.

A doubt in a store of 0.3.0 has no route and no date. Any `clear` that names its router ends it.

**Not chosen.** To round the minute down would forgive harm that came after the order. Milliseconds would change with every slew of the clock, and each change is a write.

**Test.** `AClearOfOneRouterOrLink.*`.

**Cost.** While harm goes on, the ingress may write its book each second and not each minute. Its counts of harm mostly do that already.
