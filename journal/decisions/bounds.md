# What happens when a table is full

Three attackers beat the first version without breaking any cipher. One filled the egress's table of gaps, and what it dropped after that
was reported as arrived. One was convicted, and went on filling links in other routers' names. One made its neighbour search its packet
log until that stalled. A larger table mends none of these. So we went through the core's bounds, and asked of each which way it fails.

| bound | who can reach it | then |
|---|---|---|
| gaps in a report | a router on the route | the report leaves early. *It used to read as arrived* |
| numbers that may still come late | the same | a late packet is taken for a duplicate; it stays missing |
| forged and doubled numbers | the same | they are counted without their numbers, and still move the traffic |
| early reports of a run | the same | the report waits for 100 packets at most, or an interval |
| runs of one ingress at an egress | that ingress | its packets are delivered and in no report, so they count as missing |
| first halves of split packets | a router on the route | the oldest is lost; its second half was reported missing |
| a router's noted drops | anyone who overflows its queue | a drop has no note, so it is unexplained and is traced |
| a page of the packet log | that neighbour | the packet is dropped, and the router is blind to that link for that second |
| the log's blind seconds | a neighbour, a clock | it is blind to more |
| the cache of sound routes | any ingress | the route is checked again |
| traces that a router begins | attackers on its routes | routes take turns; the loss still counts, and summaries go on |
| traces served for one asker | that asker | `busy`, which proves nothing |
| cases and victims at an ingress | attackers on its routes | the oldest case begins again with its next loss; a victim is moved but not listed |
| examinations, and their copies | the same | the attacker is not named yet; its victim has left |
| suspects for one egress | the same | the oldest is tried again, and found again |
| segments | any ingress | [the packet is not counted](../bugs/open/hub-stall.md#the-bound), so it is not sent, or reads as lost. *At first the rest were blind* |
| overflows counted for segments | any ingress, on a full link | further drops are not pleaded, and read as loss |
| summaries relayed | a neighbour | they go unanswered |
| a link's window, gaps and held datagrams | that neighbour | no receipt, so the sender is `unsure` |
| a link's allowance and work | that neighbour | no receipt; its messages wait |
| a control stream's backlog | that neighbour | the message is not sent, which reads as silence |
| advertisements that wait for a certificate | that neighbour | refused |
| one author's records relayed | that author | they wait, and epochs are skipped meanwhile |
| how full a link was | time | older overflow is not vouched for |
| verified requests for room | any ingress | they are verified again |
| spent epochs | sixteen steps of the router's clock | the narrowest gap between two ranges counts as spent too, so those seconds are never sealed |

## Routes

Every router now refuses a route that is barred, not simple or not certified. In `hog.yaml` the streams lose nothing at the end, where five
lost 86 to 96% before. The first attempt refused as soon as a verdict was stored, and so dropped good packets that were already past the
attacker. Now a verdict is enforced a quarter to half a second later. Reports obey the same rule, or they would be the next junk.
The check walks the topology, so sound routes are cached under a keyed hash.

## The log

A search read a whole page of up to four million entries. A hash table would cost a cache miss for each packet, and a neighbour could
still pile entries on one stamp. So each block of 4,096 is sorted when it is full. Most pages never fill one.

| `bench_digest` | a page of 4,000 | of 4 million |
|---|---|---|
| nanoseconds to log a packet, with `std::sort` | 148 | 295 |
| the same, dealing entries out by their top bits first | 140 | 171 |
| microseconds for a search | 10 | 650 to 970 |

At the small page's rate, reading the large one would take 10 ms.

A question also has the next link's frames searched, in case its packet is still among them. That search has no index: one would cost every packet
an entry and a removal, and going by arrival times alone would make a trace wait for other people's packets. So its asker pays, one trace for every 16,384
frames. An asker that cannot pay is told `unsure`, which is always true.

Fingerprints were raw GHASH, cut short. That is linear, so an asker who
met one collision could have learned about the key. Both now pass through SipHash.

## Corner cases

Details that [the manual](../../docs/reference/protocol.md#packets) leaves out, as they stood at `010bce74`.

- **The MTU** of customers is the datagram's size less 72 bytes: 1,400 on a 1,500-byte IPv4 link. That fits routes of up to eight
  routers. On a longer one a packet that does not fit is sent as two, with consecutive numbers of one run. Their plaintexts are a byte 0
  and the first half, and a byte 1 and the rest, and the egress joins them. Either may come first, and waits for as long as the other can still arrive.
  An egress keeps 64 MiB of halves, and for one ingress no more than is left for the others.

No router forwards a packet unless its whole route is *simple* (no router twice), *certified* (both ends' certificates list
each link) and not *barred* (nothing on it is accused, and no router between its ends is convicted). A packet that fails
this is logged as `REFUSED`. Whoever judges that statement applies the same test, so a refusal with cause explains the loss, and
one without cause is only an excuse. Packets can outrun a certificate, so for 3 s after one has come, a route through its router is credited as if it were refused further on.
For as long, a route over a link that the certificate has taken out is credited but still forwarded, as the router before this one may not have heard.
New blame is enforced after 0.25 s at a route's ingress, and 1 s later at each further router (10 s in all, on a route of over ten), so that what one correct router passes on the next does not refuse.
A router that a packet reached over a blamed link waits only 0.25 s. Meanwhile a packet is credited only if a link ahead has just come up, since the router beyond it may have heard much sooner or later. A convicted router can therefore send only in its own name, and gets only its own line in a queue: an egress [sends none of its packets on](../../docs/install/hosts.md#what-an-egress-refuses).

Routers on the way only skip over a report's sets of numbers. The ingress expands them once it has checked their tags, takes one note from each router, and refuses a set of blemishes with over 32 ranges.
It reads at most four reports for each packet that it has sent.
