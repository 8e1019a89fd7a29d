# Fewer copies of each record

**The problem.** In a blackout at 1,600 routers with `f` = 20, records were 0.69 of the 1.64 MB of control traffic that each router sent. A finding has 8 kB there, and came over each of a router's three to five feeds.
And a router that returned sent all that it had missed back to the neighbours that had listed it.

640 routers with fixed prices, 13 convictions, and two sites dark for 6 s. One seed:

| a finding of over 8 accusations is | records while the sites are dark, MB | from the first router's conviction to the last's, s: median; worst |
|---|---|---|
| sent on feeds | 233 | 0.72; 0.86 |
| sent on a third of the feeds, by lot | 181 | 0.86; 1.06 |
| only offered. **Chosen** | 116 | 1.08; 1.30 |

**The cost** is that half as much time again, and a neighbour that offers first and does not send can delay a router by one wait, where a feed would have spared it that.
The victim has left long before, and the first accusation still goes to every neighbour unasked. Harrowgate's findings have six accusations, and travel as before.

A session also remembers what the neighbour's inventory listed and this router lacked, and does not send that once it comes. By itself that cut the records at the return from 199 to 169 MB, and with offers to 144.

**Not done.** A router that returns still gets all that it lacks from every neighbour. A prototype held its whole inventory back from all but two, and cut those bytes by 70%. But the inventory also hands back drains and lists the map, and a neighbour may take the session for level before it has come.
The list of records should travel apart from the rest, and wait only while the neighbours' own lists show that something is missing.
