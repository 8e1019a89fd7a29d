# Copies at neighbours: a row of pages that only its owner can read

**The problem.** A router that [lost its disk](../bugs/open/lost-disk-ends-a-drain.md) lost its customers' counts and its record of who was hurt. Nobody can work them out again. That was called impossible, until a second reader showed that the proof covers only what is counted behind a cut, or in the last moments.

**Options.** These were weighed, and only the last was built.

| option | why not |
|---|---|
| A copy at a NOC, or in Prometheus | Many meshes have none, and the operator would have to put it back |
| Pages in the holder's ledger, by `store_aside` | A store is read whole at each start, and 80 MB for each neighbour would share its syncs and its damage with verdicts |
| Mirror the files of counts by name and length | A lost or old disk gives the same names to other counts |
| Send the whole state each minute | Up to 64 MB |
| The holder keeps a row of encrypted pages, and stores a new one only behind the last | Chosen |

**One request does everything.** The owner names the last page that it knows at that holder, and may add a new one. A holder that has a later page hands that over instead. So a lost disk, an old disk and a snapshot are one case, and the owner need not notice any of them.
A holder that does not know the page has lost some, and the owner begins again. The owner's progress is on its own disk, and so goes back with it. Without it, too much is sent, and nothing is lost.

The core only carries the messages, so the simulator sends none. A page is a slice of a file of counts as it lies on the disk, which is why the files of earlier releases are copied too.

| what could go wrong | what prevents it |
|---|---|
| A nonce repeats after a restore | It is a keyed hash of the page, so there is no counter or randomness to go back |
| A record counts twice | Each has an id, and one that the owner has is passed over. The id is a digest of the record before, so the two records that begin with a snapshot's unsaved counts have the same |
| Harm counts twice, as an entry grows or is split | Each entry has an id and a revision, and the later replaces the earlier |
| A holder plays old pages again, to push out newer counts | What comes back has a bound of its own, and the earliest hour goes first |
| An answer claims counts from before a customer had its name | Each page names the customers and prefixes by which it was counted. If that list is withheld, the answer claims less |
| A holder says "lost" to have 64 MB sent again | Once an hour, with a burst of two, at 1% of the link |
| An owner keeps its holder busy | 16 messages and 256 KB a second, on a thread that nothing else waits for. The holder never syncs |

**Wrong guesses.** The first plan had `f` + 1 holders. Harrowgate has `f` = 5, and each of its edges has all 2,000 customers. A minute's record is then 39 KB, and six copies of it would be 0.05% of a router's data. Two holders cut that to a third.
Two plain copies were still 77 KB a minute, so pages are compressed, which cuts it to 20 KB. Recovered records were first meant to go into the router's own files. But those go in the order of writing, so a full copy would have pushed out the newest counts.

**What it costs.**

| measured | |
|---|---|
| An owner with 2,000 busy customers and its two holders, in one thread, over 120 rounds | 20.0 KB and 6.4 ms a minute, all three together. If all 640 routers were such edges, that is 0.07 cores |
| A round with no news | no bytes, and 0.08 ms |
| Taking those 120 records back from both | 0.3 s of CPU |
| Two of Harrowgate's sites as 32 processes, for 75 s at half its load, with the first pages and their lists of names | 0.99 MB in all, and 79 KB at the busiest router: 0.012% of the data |

These bytes do not grow with the load once all customers are active, so the last row is about 0.006% at the full load. The whole of Harrowgate was not run. Each router has up to two more threads, and a record 10 more bytes.
While pages come back, the owner holds the ids of all its records: some 20 MB for a month of them.

## A tester's trials

Meshes of three or four real routers carried 50 packets a second. The owner lost its disk four times, twice within a second, and got one old disk back twice. Holders were off, killed, emptied, full, or replaced by a reload.
At every check the count was exactly the packets sent in the time that the answer claimed. A record of harm was the same after two old disks and two empty ones.
Links became `unstable` only between routers that were killed again and again. By reading, no nonce serves two texts, and a neighbour's work and storage are bounded.

**One find: what comes back late has only one copy.** Holder y was off while the owner and holder z lost their disks. The owner copied its new counts to z, and then got the old ones from y. When y was off again 85 s later and the disk was lost, z had only the new ones. The answer said so.
Recovered files come first in the order of copying, and z's position had passed them.

## Late counts, and `f` + 1 holders

| for what comes back late | outcome |
|---|---|
| Begin again at the other holders | Not built. A holder that plays one old page at a time could keep the others busy with 64 MB, and new counts wait behind that |
| **Send them just the bytes by which the recovered files have grown** | After what is new. The list is only in memory: the progress file says whether there is one, and has a digest of those files. If a restart finds either amiss, all is sent again |

Two holders were chosen for their cost, so two liars could withhold everything in a mesh that allows for five. There are `f` + 1, and at least two. Holders that are level get the same page, which is compressed and encrypted once.

| a minute of an owner with 2,000 busy customers, and of its holders; three runs of 120 rounds | bytes | CPU |
|---|---|---|
| two holders, each page made twice | 18.5 KB | 3.2 to 4.0 ms |
| two, made once | 18.5 KB | 2.6 ms |
| six, made six times | 55.6 KB | 9.2 to 10.0 ms |
| **six, made once** | 55.6 KB | 4.2 to 5.1 ms |

If all of Harrowgate's 640 routers were such edges, that would be 0.05 cores in place of 0.04, and 0.01% of their data, without the cost of the datagrams. That was reckoned, and not run. A router holds three times as many copies.

## A lost key

No design was found that is both simple and sound. These were weighed, and none was built.

| option | why not |
|---|---|
| The new key's certificate carries the old secret, which the operator can work out by a key exchange | That opens the pages, but does not show who wrote them. A key that is lost may be stolen, and a thief with one lying holder could then make up any counts. Today the answer names a gap |
| The same, and believe only what `f` + 1 holders give alike | That takes 2`f` + 1 holders, and a vote on each record, as their pages differ |
| Shares of the secret at the neighbours | The same doubt. And libsodium has no threshold scheme, and 2`f` + 1 neighbours would be needed |

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `customers.md`, "The copy at neighbours":**

What is new leaves once a minute, or within seconds at a quiet router. After a lost disk, an old one or a snapshot, the router takes back what it lacks as soon as its links are up, and counts nothing twice. There is nothing to set or do.

| | |
|---|---|
| still lost, and named as a gap | what was counted after the last copy: up to about two minutes, or all the time that the router was cut off. Also what all holders have lost or withhold |
| a new key | cannot open the copy. If the disk was kept, the router makes a new one |
| speed | 1% of the link, and at least 2 and at most 256 KB/s. Until all has come back, the answer names the rest as a gap. A first copy, or one made again, sends the oldest counts first |
| at the holder | `copy-ID-*.pages`: up to 80 MB for each neighbour, while the disk has 128 MB free. They go when the router is no longer a certified neighbour |
| at the owner | `recovered-*`: up to 64 MB that have come back. `copies.progress` says how far each holder is: delete it while the router is stopped to fetch everything again, as after damage to an old file of counts |
