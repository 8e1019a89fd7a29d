# A site fails as one

**The problem.** A site of the [large map](../runs/continent-hosts.md) has some 200 links to others, and they are given up between 0.6 and 1.4 s after it loses power. Until the last is down, each new route and each backup tries the next of its routers.

**The options.**

1. *Every route avoids a site that loses links and says nothing.* A prototype did that. But two liars can deny their links to a sound site, whose routers have nothing to tell. All traffic then leaves it, for 6 s at a time.
2. *The same, but a router answers when its link is denied.* The denial travels ahead of the answer, so the liars can still make all traffic move back and forth. It would also need a ration for each witness. Not built.
3. *It takes `f` + 1 witnesses.* With `f` = 20 that is nearly all of a site's neighbours, and a liar inside the site can make them by resetting its links. Not built.
4. *Only traffic whose own route has just failed avoids the site.* In a real blackout that is all the traffic that crosses it, as links in use fail first. Liars move only what passed through themselves, so no answer and no ration is needed. **Chosen.**
5. *Backups avoid a site in which two routers are silent,* and a bucket stays on its backup while steering's route passes that site. Notices come long before any link is down. **Chosen too.** A made-up notice could already turn other routes' backups from a router; now two can turn them from its site, which is still only a preference.

640 routers at 500 packets/s with fixed prices, turns of 20 ms and a dead time of 600 ms. Two sites are dark from second 7 to 13, so about 97% can arrive. One seed:

| | delivered in second 7; in 8, % | lost in 18 s, % | reordered, % |
|---|---|---|---|
| neither | 52.7; 92.8 | 5.27 | 2.67 |
| 4 alone | 53.2; 100.9 | 4.83 | 2.33 |
| 5 alone | 73.1; 89.1 | 4.49 | 0 |
| both | 73.3; 97.4 | 3.91 | 0 |

The two runs of one part alone also sent findings in other ways. The prototype of 5 had shown no gain beyond noise, in runs with measured CPU time.

**The cost.** While a site goes dark, an ingress whose routes crossed it searches a second tree at each change of the map: 13% more searches in that run.
A site's routers are found among the neighbours of the two that were lost, so a site that is not well joined within is avoided only in part.

**Open.** A quarter of the first second's packets still do not arrive in it. One stream across one dark site loses nothing, so we suspect thin routes, each of which waits for a notice of its own. That was not shown.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `policy.md`, "Egress and primary route":**

A [site](../../docs/install/mesh-file.md) is *going dark* if two routers have lost links to two of its own within 6 s, and none of its routers has advertised since. Two liars can feign that, so only traffic whose primary route has just failed, and backups, keep off the site.
