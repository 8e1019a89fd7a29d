# A hostile review

A reviewer who had not written the router listed attackers from `docs/protocol.md`, `docs/evidence.md` and the wire
headers, then read the core and built them, with the variants that the code suggested. All are in
[tests/hostile](../../tests/hostile). Each ran once, with one seed, in the 21-router arena: "held" shows no more than that.

## The attackers

| attacker | aim | before | now |
|---|---|---|---|
| outsider greets in a neighbour's name | take a link down | **any link, with no key** | held |
| outsider replays a link's whole tape | the same | **2 failures, 0.8% lost** | held |
| blinder: stamps from last week and the next 49 hours | a correct link lossy | **won** | held |
| provocateur replays other askers' traces (f = 1) | the same | **won** | held |
| provocateur keeps packets in flight; or holds traces until too old | the same | held | held |
| flickerer: down and up in one breath (two kinds) | the same | **10 correct links lossy, none of its own** | only its own |
| flickerer: down just while its testimony is judged | the same | **won, even after the first fix** | only its own |
| steerer casts doubt on every way round it, and says `busy` | keep 2% lost | **2.5% lost to the end of the run** | under 0.2% from 8 s on |
| windbag asks along 21 routers | spend a correct link's work | **about 300 of 1,000 verifications/s** | under 167 |
| archivist stamps and asks at every edge of time | a correct link accused | held | held |
| burster overflows a far queue for an instant | a correct link lossy | held | held |
| parrot replays clean reports; truncator cuts testimony; decoys spend the egress's traces | keep 2% lost | held | held |
| ventriloquist forges the victim's run from another route | move the victim | held | held |
| hog fills a correct link with forged ingresses, or with reports | starve the victim | escaped | escaped |
| phantom routers, serials and abridged records | delay a restart or an epoch | held | held |
| splitter tells one neighbour at a time, at the edges of the window | split an epoch | held | held |

A clock dragger was on the list and was not built, as a stage could not then reach a datagram's footer.

## What was wrong

- **Greetings.** An untagged greeting drew a well-tagged offer, which the real neighbour took up, ending the live
  session. It now draws the live session's own nonces.
- **Blindness** to one neighbour blanked both sides of a statement, so the next router saw an excuse. A packet that
  cannot be logged is now never passed on, and the figures for the next link stand.
- **`busy`** counted after more than f askers, but one router on their common way can provoke it for them all. It now
  counts only for a question that comes once, in time, about one packet.
- **Steadiness.** "Nobody nearer has acted, so they are accomplices" needs the nearer router to count whatever a further
  one does. Only the last advertisement is relayed, so an attacker could show a failure to its neighbour alone. Now a
  router judges its own next link by what it sees; a link that is up again is excused only if both ends have spoken; and
  an excuse on a link that is down is judged again after 1 s. The same premise failed in two more ways while I mended
  this: the second judgement lost the race against the router behind, and occasions that were counted as they came gave
  the nearer router fewer. Each of my first three fixes looked complete.
- **Doubt** outweighs suspicion in routing, and a router could renew it for ever. A flapping link now casts none.
- **Long traces** now count as several against their asker.
- The fuzzer then showed an ingress asking twice about one stamp, and holding the silence that a replay gets against a
  correct neighbour. Each opening is now distinct.

## Could two correct routers contradict each other?

I read `statement.cc`, `witness.cc`, `packet_log.cc`, `repair.cc` and the session around them. No timing, loss or
ordinary restart does it. Three rare ways did. Each is mended, and tested at the link layer, not through to an accusation:

1. Numbers travel as 32 bits. A datagram taped 2^32 numbers earlier in one session passed as a receipt for new ones,
   which the taper could then drop. Datagrams that 32,768 others have overtaken are now refused.
2. The thief of an old key could copy the new key's boot id from a greeting, and give receipts in its name until the
   neighbour heard of the new key. A new generation now counts as a reboot.
3. A link that left the certificate and came back forgot its neighbour's boot, and so missed a reboot in between.

A handshake in progress could also outlive a change of boot id after a clock step. That made statements incomparable,
not contradictory, and the handshake is now withdrawn.

## Limits that remain

All but the last are argued from the code, and were not run.

- **A router that is rolled back with its memory**, as from a snapshot of a running virtual machine, keeps its boot id
  and lacks packets that it gave receipts for. It can be accused. Restart `tallyd` after such a restore.
- **`lossy` on a correct link is harder to get, not impossible.** Both ends of a link can flicker together, or one can
  wait until its far end advertises for another reason. The link must lie within k links of the attacker, and no one is
  blamed.
- **A neighbour is held only to its link's capacity** (since the third review). It can fill a correct link under many ingresses' names, even once
  convicted. A victim escapes one full link, but not an attacker that follows it.
- **The log costs what a neighbour likes to send**: 16 to 32 bytes a packet, for up to 4 million packets for each second
  that it remembers. Each trace searches one such second, and the search is not charged to the neighbour's budget.
- **Each faulty asker can take about 160 verifications a second** of every router on a route. That used to come out of
  a correct link's budget, until [honest askers overran it too](../replaced/growth.md).
- **An outsider who sprays** new identities, or taped greetings, shares a budget with the real neighbour. It can slow a
  link that is coming up, though not end one that is up.
- **`busy` toward at most f askers** moves their traffic, and is never excluded.
- **A router that resets a link after each strike, on the only path there is, gets no verdict.** This one was run:
  `restarts-on-the-only-path.yaml`. [A verdict for it would fall on crashing routers too](../replaced/imitation.md).

## A second review: overload, clocks, flaps and fair queues

Another reviewer attacked the later mechanisms in the same way ([clock_test.cc](../../tests/hostile/clock_test.cc),
[allowance_test.cc](../../tests/hostile/allowance_test.cc)). A stage can now edit a datagram's footer. Again each ran with one seed.

| attacker | aim | before | now |
|---|---|---|---|
| two-faced clock, off by 5 s or an hour either way | step a router, or stop sealing | held | held |
| the same, while a router's other links are cut for 7 s | cut it off | **all its traffic lost to the end of the run** | steps back 7 to 10 s after the links mend |
| the same with a site of three | the same | **the same** | 12 to 15 s |
| hog makes up ingresses | starve the victim | **22% lost in a 12 s run** | under 0.2% |
| malingerer says that it lags, or sees an overload (f = 1) | suspend verdicts, or make a router shed | held | held |
| the same, beside one router that does lag | a correct link lossy | **three correct links, none of its own** | only its own, since the third review |
| three in a row (k = 3) keep advertising, and swallow traces | no verdict | **no verdict in 34 s** | **not mended**; the victim leaves |
| impostor fills a link in the victim's name, and drops on the detour | keep 2% lost | held: under 1.3% for 36 s, then left in 3 s | held; [the test was later mended](check-review.md#the-hostile-tests-and-the-labs-niceness) |
| flapper resets all its links every 1.4 s (f = 1) | move traffic off its neighbours | held | held |
| splitter is distrusted by one neighbour alone | split an epoch | held | held |
| forger makes every egress trace through one hub, among 400 and 1,000 routers | exhaust the hub | held | not kept: it runs for minutes |

**Clocks.** A router with no other link follows a liar's time, and their link then puts it in the largest island. When
its correct neighbours came back they were too few to outvote the liar. No count of neighbours can settle that, for the
two sides look alike. But the liar cannot get packets with a false time delivered, so its links become `lossy`: within one island
a router now also compares the islands that are left without excluded links. My first mend only took the vote from
excluded neighbours. It freed one router, and not three that vouched for each other.

**Made-up ingresses** each had a share of a full link, and a line that is searched for every packet. All ids beyond the
mesh's highest now share one. A hog can still use the names of real routers.

**What remains.**

- Overload is seen locally, so it has an edge. A router inside forgives an excuse that the one behind it counts, and is
  taken for an accomplice. `f` liars beside one router that does lag make such an edge. Believing a neighbour that says
  "I forgave it" would let any two colluders escape a verdict with one bit, so I left it. (The third review found another way.)
- An excuse two or more links away is not held while both ends of that link keep advertising, which colluders can do for
  ever. The mend is to relay every failure, even one that has been taken back; it was not built.
- A lured router is cut off until the liar has a verdict (4 to 7 s, since it now steps at once when it has no sound link left). By the code, one that is more than 20 s behind refuses the others'
  verdicts as too far ahead, so a liar that is only `busy` toward it could keep it. That was not run.
- The forger's traces cost the hub four a second for each egress, and go on after the verdict. A larger mesh may not bear that.

## A third review: counting excuses, and dating records

A third reviewer listed eleven attackers from the documents alone. Most had been tried, so those were replaced by variants
that the code suggested ([busy_test.cc](../../tests/hostile/busy_test.cc), [ledger_test.cc](../../tests/hostile/ledger_test.cc),
and the last tests of two older files). Each ran with one seed. None got a correct router blamed.

| attacker | aim | before | the mend |
|---|---|---|---|
| redater confesses, for an epoch that only one router's clock allows | split an epoch | **split** | a router that gives an accusation an earlier epoch tells its sender too |
| antedater signs each version of 20 links' verdicts for each epoch | exhaust a link | **a correct link lossy** | corrections go out at 200 a second, the soonest first |
| the same, all at once to one neighbour | split an epoch | not run; 3 more epochs skipped under that pacing | outranked ones are not passed on |
| crowder fills the room where questions wait for a packet in flight | a correct link lossy | **won** | only questions that are paid for wait, and the room has no limit of its own |
| provocateur asks as the packet sets out on a link of 130 ms | the same | **won** | the wait follows the round trip, up to 0.4 s |
| hoarder saves up correct askers' traces (interval 10 s) | the same | **won** | an asker's burst covers all its recent questions: 152 at 3 s, where it was 48 |
| its questions are in time at one router and late at the next | the same | **won** | a router further off counts only younger questions |
| its packet came once to one router and twice to the next | the same | **won** | for `SURPLUS` the number no longer matters |
| echo sends a dropped packet again, past its own trace | the same | **won** | a crossing is not timed if the earlier router dropped its packet |
| echo makes two occasions look like one to the nearer router | the same | **won** | routers further off count stamps, not arrivals |
| dawdler holds every packet for 0.8 s, and says that its link was full | keep the victim | **kept it** | no such excuse on a route that cannot congest |
| stalker fills every link into the egress in the victim's name | keep 2% lost | **10.6% lost for 60 s, no verdict** | a queue drops from the branch that brings most: under 2% lost, and still no verdict |

Three of the wins, and the lagging liars of the second review, broke one premise: that a nearer router counts whatever a
further one does. Whatever a router decides from its own view of a trace is a place to look for more. Four of these attackers
seemed to be held at first, only because I had built them badly.

**Lagging liars.** Believing "I forgave it" is unsafe, so the word now travels the other way: a trace says that someone
behind is counting, and a router that does not lag then counts too. A liar gains by that only in a real overload, against
links within `k` of itself that really are slow. With 3 to 14 of 16 routers starved, in 18 runs, there was no verdict
before or after. It was not tried with real processes that are short of CPU.

**A neighbour's rate** is limited before the receipt, so what is refused needs no entry in the log. Ten times the
capacity is now cut to under twice. In 700 random simulations nothing that a router sent was refused.

**Greetings** went out twice a second, and a burst of loss takes a number of datagrams, so one outlasted its fault by 4 s.
A known neighbour is now greeted ten times a second.

**What remains.** The first two were run, and the rest are argued.

- The stalker gets no verdict: its packets end at a link that does not exist, so no egress asks about them. The queue
  compares only the last four to eight packets of a line, so a victim that sends as much as the stalker does by any one
  way still shares the loss. The full mend is an authenticator for each hop.
- A router that lags itself still forgives, so beside `f` liars its own link is called `lossy`, as well as theirs.
- The dawdler keeps its victim on a route that has any link with a capacity.
- A router waits for a packet in flight out of the 0.5 s that the one behind allows it. Beyond a round trip of about
  0.25 s, colluders on both sides of a link can use up the rest.
- For `MISSING`, a second packet that overtakes the question still makes the nearer router excuse a `busy`.
- A router remembers excuses for 4,096 paths. In a dense mesh, colluders might fill a nearer router's table.
- If one end of a link is certified for much more than the other, what it sends beyond that is refused, and looks like a bad wire.

## A fourth review: summaries, reservations and the new links

A reviewer read the second design with the code in hand, looking first for a way to get a correct router blamed. None was
found. Two attackers got a sound segment struck, and each ran with one seed.

| attacker | before | the mend |
|---|---|---|
| spoiler cites its request as a rival to two routers, and then sends it with a spoilt signature | the two knew it by its first 12 bytes, and admitted it. The third refused it, and then the packets: **two sound segments `lossy`** | a request's name is a hash of all its bytes |
| funnel replays one opening through 8 neighbours, for a segment too long to be kept | the far end signed an answer for each, at the cost of one correct link: **3 strikes on sound segments** | a relay passes on 8 for one segment between its turns |
| the same with large untagged answers through 20 neighbours, k = 2 | held; not kept, as it runs for 12 s | |
| a liar cites a rival from the very edge of the future (argued, not run) | a router would take the cut, and the one before it, whose clock is behind, would refuse it | what is a rival depends on no clock |

The first and last have one root. Silence grants everything, and a refused packet is a loss, so **any request or grant that one
correct router takes and the next refuses frames their segment**. That is the place to look for more.

**Read, and nothing found:** the census (closing, trimming, shares, changes of key); `is_covered` across reboots and steps; naming, and
findings with void or mixed keys; held packets and receipts; the log's blocks and full pages; renewal of keys; halves; every
assertion in the core, for a peer's input; and each refusal that counts as waste, for one that a liar could provoke in a correct relay.

**What remains**, all argued and not run:

- A name has 96 bits. An ingress that signs some 2^48 requests finds two with one name, and the spoiler works again.
- A cut gets 150 ms a link to go back and for the last packets to follow. On a link with a longer round trip, a liar that keeps
  causing cuts may get packets refused that were admitted.
- Routers with different datagram sizes: an ingress can send a frame that fits one link and not the next. That is an overflow
  which nobody vouches for.
- A packet's nonce is its run, sequence and millisecond, and runs begin at a random number in each boot. Only a router restored
  with its memory, and with its clock set back, repeats one.
