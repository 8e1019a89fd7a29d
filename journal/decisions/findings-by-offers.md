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

## Rival findings

In a dense mesh of 24 with `f` = 5, a test counted 110 copies at ten routers, and allows 100. **Two different findings were flooded:** two routers had convicted the same dropper at once, from different accusations.
A finding's key holds a hash of its grounds, and each router keeps the one that comes first. So neither side saw that the other had no use for its own, and sent it. And a router asked for the rival, refused it, still did not hold it, and asked the next that had offered it, for two seconds.
That happens on 3 seeds of 20. The rules that allow it are older than the failure, and the test's seed had become one of those. We did not look for the commit that redrew it, nor whether rivals have become more common.

So a router does not ask for a finding while it holds a rival that stands and counts as early, and only offers its own to a neighbour whose offer of a rival is waiting.

| copies at ten routers | seed 1 | seed 6 | seed 14 | the other 17 seeds, with one finding |
|---|---|---|---|---|
| before | 110 | 80 | 145 | 54 to 81 |
| after | 89 | 68 | 76 | the same, seed by seed |

On no seed does the first, the median or the last router convict later. The two rules were not measured apart. A neighbour that sent its rival unasked, or was the first to offer it, may still be sent ours.

## Offers again

**Why they lost packets.** The router behind a convict refuses packets 0.25 s after it hears, and allowed for distance only on routes of over 16 routers. An offered finding crosses each link three times, which takes some 0.1 s in the rig.
So with `f` of 8 or more that router waits 0.12 s longer for each link since the packet's ingress, and so do reports. No router waits longer than the next, as before. Large findings are only offered again, and the patch is in.

| in the rig, with [rails](rails.md); one run each | records while the sites are dark, kB a router | refused as barred, percent-seconds |
|---|---|---|
| 1,120 routers at 1,000 packets/s, feeds | 416 | 8.0 |
| offers | 200 | 11.5 |
| 3,200 at 2,000, offers and the wait | 158 | 0.3 |

The wait was not measured by itself at 1,120 routers. At 3,200 many convictions came after the sites had returned, and the whole run refused under 1 percent-second.

**The cost.** With such an `f`, a convict can send in another's name for up to 5 s longer, if it makes up a long route. And a conviction reaches the last router later, by 0.4 s at 640 routers. Its first accusation is sent on every link as ever.

## A returning router fetches the ledger once

A neighbour that owes a starting router 64 KiB or more says `backlog` and waits. The router lets the first go ahead, and then sends the others a fresh list of its records. The inventory is as it was, so drains and the map do not wait, and a neighbour's end mark still follows all that it owes.
Holding the whole inventory back would have added a round trip to every start of every mesh.

| records in the two seconds of the return, kB a router | |
|---|---|
| 3,200 routers before; after. Both include records of new verdicts | 183; 60 |
| 3,200 routers after, on seed 2. Not traced | 126 |
| 1,120 routers, with a first version that gained nothing | 153 |

**That version's list was empty,** as a starting router keeps findings waiting outside its ledger. The list has those too.

**The cost.** If the first neighbour sends nothing, the start takes 2 s longer. If it says at once that it has sent all, the others all send theirs, as they used to. So does each neighbour that holds a rival of a finding. The router does not call itself caught up while it keeps a neighbour waiting.
