# Feeds and offers, appended admissions, and the roster

## The problem

Each item of news crossed nearly every link both ways, and a router of Harrowgate has 28. With 640 routers that showed in three places:

- When three sites died and came back, advertisements were 21 of the 46 kB/s of control that a router sent.
- Attestations took 3.1 kB/s at all times.
- Under load some 300 routers say that they are `congested`. By arithmetic that is 10 kB/s over 75 s, and every router wrote all of them to its disk again each second.

## The options

| option | |
|---|---|
| flood on a tree | Not built. A liar in the tree cuts off all that is behind it |
| compare a digest of the whole state on each link | Not built. While news is spreading, the digests always differ |
| send on a few feeds, and offer on all other links | Chosen. A liar can only delay news |
| the same for records, and for bad news outside a storm | Not built. Liars could then slow exclusion and failover |

[The protocol](../../docs/reference/protocol.md#flooding) has the rules. An earlier experiment had one mechanism for advertisements and another for admissions.
Here `link/offers` serves both. It also takes a session's inventory as an offer, and the link waits for what that lists.
Otherwise 16 routers that return together, and feed each other, could call themselves caught up with an empty map.

## What each change gains

One run of each. The simulated figures are for a router and second, in `site-lost` with all 640 routers, at 100 packets/s and with no full links, for 45 s.
The sites were dark for 12 s.

| | before | with feeds |
|---|---|---|
| advertisements and their offers: messages; bytes | 209; 20,879 | 34; 4,242 |
| attestations and requests for them: messages; bytes | 13.3; 3,074 | 1.7; 332 |
| datagrams of the control stream | 49 | 28 |
| bypassed; excluded; named, s | 0.2; 0.50; 1.04 | 0.2; 0.48; 1.04 |
| lost | 2.5% | 2.3% |

- **Admissions**, in 128 routers of `harrowgate` at full load: 910 bytes/s for 46 authors became 323 for 40. Other changes lay between those runs.
  As 640 processes they now take 2.5 to 2.8 kB/s, offers included.
- **Appending.** A write holds what has changed, and the whole is written again when the appended entries would cost as much to read.
  So a write costs about twice its changes plus 8 admissions, whatever the mesh's size. That is arithmetic, and was not timed.
- **The roster** spares each router one fetch and one signature check for every other router. It was not measured by itself.
  Together with feeds, a cold start of 160 processes on three busy cores, and 6 s after it, sent 40 MB in place of 142. It converged in 8.9 s in place of 10.5, which is within the noise.
  `tally keygen` writes it from 100 routers on, as one file with a hard link in each router's folder. Copies would be 8 GB at 3,200 routers.

## What it costs

- A router whose feeders all lie or are dead gets an advertisement up to 0.8 s late, and an admission up to 4 s. In a storm that includes bad news.
  With seven of eight neighbours withholding, a cold start still converged within 2 s on eight seeds.
- The last offers of a cold start leave after routing has converged: 28 kB for each of 128 routers.
- At first a neighbour could offer 65,535 items, and each turn walked them all. The bound is now 8,192, so a mesh of over 8,192 routers needs it raised.

## Edited tests

`tests/sim/planted/free-outages.patch` has another line of context, and plants the same bug. No other test was edited.

**A second reader** compared the two patches: the line that is planted is the same. The simulator's shared signature check compares key, message and signature in full, so it passes nothing that a router would refuse.

## Corner cases

Details that [the manual](../../docs/reference/protocol.md#flooding) leaves out, as they stood at `010bce74`.

A session opens with an *inventory* from each end, of its records and advertisements, and each sends what the other lacks: pardons first,
no record before the inventory has come, and none that is void or replaced. An inventory lists at most 120,000 records; a larger ledger leaves out the void and the replaced. After
that, whatever is new is checked, stored if it is a record, and passed to every neighbour that has not sent it. Records travel
without their certificates, and advertisements always do: a router that lacks one takes it from its `Roster`, a file of certificates under one signature of the operator's, or else asks the sender. An answer for which the stream has no room waits.
A router that is sent an advertisement of its own key under a later certificate fetches that too, and follows it, but for `k`. If its own files have no prefixes it advertises `cannot_deliver`, and is no egress for those of the later one. So does any router that has prefixes and no device.

An offer names the author and the version, and has a salted print of an advertisement's body. It waits for one or two turns, and is dropped if the neighbour turns out to have the item.
What a router lacks, it asks of one neighbour that offered it, and a turn later of all. One offer allows one request.
A router leaves out a turn in which it has taken news of 64 authors, since its feeds are still delivering.
Where over 256 offers wait for one link, a digest stands for those in each group of 32 ids. A neighbour whose own digest differs has them spelt out.
A finding is asked for at once, and of one more neighbour every 1/`f` s, in the order of their offers. Those that were only offered are sent before a roll call is answered, or a history is given.
A neighbour that is no feeder sends no advertisements for an inventory: its own inventory is its offer, and the link waits until they have come, or have been asked for in vain.

A router that has used up a source's budget complains of it, dated back to the oldest open epoch. If the source is not deferred within 1/`f` s, the router passes on all that it holds, and the routers beyond then complain too.
So nothing stays behind that a seal depends on. An author's own link to a router that holds its records back counts them as unasked-for.

| | |
|---|---|
| with a plea | A router that passes on a note of overflow first sends that inner router's admission, once in a session. So the judge waits for no flood and no disk. It takes the plea as declared if the admission has 90 s still to run |
| to the disk | Each router, the judge too, checks every new admission, and appends what has changed as one entry, at most once a second. It writes all anew when the appended entries would cost as much to read. Only then does it show them, heed them and flood them |
| to all | On each link that is up, at most one bundle a second, of at most 64 that the neighbour is not known to hold, and is fed or has asked for. Authors take turns. One that ends over 318.5 s ahead waits, so that a neighbour whose clock is behind does not refuse it |

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `policy.md`, "Flooding":**

- **Feeds** are three neighbours at random, and the last two that brought news which those did not.
- **Advertisements** go to every neighbour at once if they say more than that links have come up, except in a storm. Of the others, two a second do, with a burst of 8. The rest go on feeds.
- **After a restart,** a router's neighbours advertise their links to it only once it has advertised again. It calls itself drained until it has the others' certificates.
- **Offers** leave in turns of 0.2 s, or 1 s for admissions. While over 64 routers are `congested`, admissions are stored and offered only every 3 s, so a new one can take 3 s for each hop. A router asks one neighbour for what it lacks, and a turn later asks all that offered it.
- **Complaints** of [late records](../../docs/reference/protocol.md#late-records) begin once over a fifth of the epochs are being spoilt, which a router sees 17 s before they are due. A source's first late record is forgiven. The first 2`f` + 1 routers by id begin, and twice as many join every 2 s. Agreement does not depend on who complains.
- **A neighbour that floods** declarations, or signs a slot three times in 30 s, has its links declared `lossy` by its first 2`f` + 1 neighbours. What a session begins with, and what other routers pass on, does not count toward that. One whose declarations are merely late is only complained of, since a slow disk can cause that.
