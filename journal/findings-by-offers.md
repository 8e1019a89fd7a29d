# Fewer copies of each record

**The problem.** In a blackout at 1,600 routers with `f` = 20, records were 0.69 of the 1.64 MB of control traffic that each router sent. A finding has 8 kB there, and came over each of a router's three to five feeds.
And a router that returned sent all that it had missed back to the neighbours that had listed it.

640 routers with fixed prices, 13 convictions, and two sites dark for 6 s. One seed:

| a finding of over 8 accusations is | records while the sites are dark, MB | from the first router's conviction to the last's, s: median; worst | packets refused as barred, percent-seconds |
|---|---|---|---|
| sent on feeds. **Kept** | 233 | 0.72; 0.86 | 9.5 |
| sent on a third of the feeds, by lot | 181 | 0.86; 1.06 | 8.9 |
| only offered | 116 | 1.08; 1.30 | 15.2 |

**Offers alone were taken, and taken back.** We had guessed that a slower conviction costs nothing, as the victim has left long before. But the routers near a convict soon refuse everybody's routes through it, and far ingresses go on sending until they hear.
At 1,600 routers that refused 23 percent-seconds of all packets in place of 15, and took back over half of what [the other changes](searches.md#all-together) had gained. Offers could return if the wait before refusing allowed for them.
[The patch](findings-by-offers.patch) applies to the commit that added it.

A session also remembers what the neighbour's inventory listed and this router lacked, and does not send that once it comes. That cut the records at the return from 199 to 169 MB, and at 1,600 routers from 547 to 460.

**Not done.** A router that returns still gets all that it lacks from every neighbour. A prototype held its whole inventory back from all but two, and cut those bytes by 70%. But the inventory also hands back drains and lists the map, and a neighbour may take the session for level before it has come.
The list of records should travel apart from the rest, and wait only while the neighbours' own lists show that something is missing.
