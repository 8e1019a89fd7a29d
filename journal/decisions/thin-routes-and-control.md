# Thin routes behind a full link, and what control costs there

## A dropper that was never excluded

Five random scenarios broke promise 2 in the same way: a router took a share of *all* its transit, on links of a few hundred kbit/s,
and called it congestion. We suspected the case that the design concedes, loss above a fair share. A log of each claim, request, harmed
packet and strike showed otherwise: hardly any harmed packet was reserved, though the routes asked for little. Three rules were at fault.

| what was wrong | now |
|---|---|
| A route had to carry 50 kB before its first request. At 2 kB/s that is 25 s, and steering had moved it by then | The first request goes at once. Eight slots bound those. Only asking for more must be earned |
| The first lost reserved packet moved the traffic, and the copies that stayed were ordinary packets. So there was one strike, and three are needed | Copies use the route's reservation |
| Only the customer who lost that one packet was copied: 3 packets in an interval | After a reserved loss, the other customers are copied too, from a budget of their own |

Runs that failed the check of promise 2, of those five scenarios and one more, with seeds 1 to 8 each:

| | of 48 |
|---|---|
| before | 40 |
| with the first two rules | 4 |
| with all three | 3 |
| the same, once a misrouted packet had become a strike and links had less upkeep | 1 |

The third rule's gain is within chance there. We kept it since `seed-5000426` fails without it, for the reason above. The check was not changed.

**What remains.** A claim needs six losses on one route, which at 15 packets/s and 2% can take 30 s. And a thin segment's first summary waits 20 s.
`tally sim fuzz --seed 102634 --runs 1` held with these rules, failed after other changes, and holds again at d52fc58, as do the other four. So the margin is thin.
Counting the six losses for each link, not for each route, is the next thing to try.

## Control with the hub gone

`one-customer` and `long-flows` allow control 0.5% of the data, about 67 MB. They had 0.75% and 0.69%. We had taken that for reports. In `one-customer`:

| | MB |
|---|---|
| copies | 42.5 |
| reports | 40.6, of which early ones about 23 |
| traces, grants, summaries and the rest | 15.1, with 3.7 for summaries |
| markers | 3.4 |

- **Copies went on after the conviction**, through the culprit's neighbours, until each had had 1,500. Now a conviction ends them for whoever
  stands in no other accusation. That left 10 MB, and 0.52%. Its price: an accomplice that has not been contradicted by then is examined no further.
- **Reports that were merely queued counted as overdue**, on routes of ten full hops. Each cost a marker and a trace, and three ingresses began
  5 to 8 traces a second for the whole run. Now each queue that noted a drop on the last report adds 160 ms. A route without drops waits no longer than before.
- **"The egress's reports went missing" set off copies**, up to 10 MB for one false alarm. Copies show nothing about reports, so they now need a trace's finding.

With ten seeds each, 16 of 20 runs then held, and the other four had 0.502 to 0.514%. Both files' own seeds were among those four.
The convicted router was itself sending 2 to 3 MB of copies, and now sends none. At d52fc58, 17 of 20 hold, `one-customer` with its own seed at 0.449%.
**`long-flows` with its own seed still misses, at 0.502%**, as do two other runs, at 0.509 and 0.513%. The slowest bypass is 0.32 s.

**The option that lost: fewer early reports under heavy loss.** If packets earn none while a gap is waiting, early reports fall from 17 to 10 MB, but
full ones take half of that back. The slowest bypass of 20 runs with it was 0.44 s (a073838), against 0.32 s. With the milder rule that 8 gaps must be waiting (1c8fcd6), two kept
scenarios broke promise 2 (`misrouted-by-a-pair`, `full-with-one-packet`) that held without it. So reports are as they were.

**Not mended.** A probe on a route that was left seconds ago shows the losses at its old tail, whose notes are forgotten by then, so they seem to count as
unexplained. And on such long, full routes reports still go missing now and then, which moves traffic for nothing.
