# Slots, findings, and a flooder that the mesh does not multiply

**Problem.** Three things were wrong with the first ledger. Every router stored and relayed each `clean` record of a flooder, so
one router took control traffic on Harrowgate from 0.4% to 36% and stopped all sealing. Convictions were worked out anew from
all accusations, and lapsed when one attacker more than `f` appeared. And verdicts could name only links, while summaries need segments.

## What bounds one author

The design says that a slot takes one version for each half minute. That cannot be enforced from the records alone.

| idea | why not |
|---|---|
| the version is the half minute; two for one are a conflict | An author can sign one version for every half minute since 1970, in rising order. Each outranks the last, and a correct author could have made them all. Old versions must be accepted, since partitions heal |
| declarations expire unless renewed, as in OSPF | It makes that chain short. But a verdict would then lapse during a long partition, which promise 4 forbids |
| the first `k` routers countersign a timely declaration | It is exact, and nothing could come late. But a verdict would need a path of `k` willing routers, which a star or a small partition lacks |
| take late declarations only in the first seconds of each half minute | Any threshold in time can be hit so that one router is just in time and the next just late. Then they differ for 30 epochs, not one |
| **the latest epoch wins, then the hash; each router relays one author at 32 in 30 s** | Chosen. The half minute is the author's discipline, which keeps a correct one inside that rate. There is no antedating, since the epoch is the version |

These were weighed on paper; only the last was built. Its weak point is that a router which holds records back differs from
those beyond it. [The protocol](../../docs/reference/protocol.md#flooding) says when that can show.

## What the flood cost, step by step

`flood.yaml` in the simulator at 300 packets/s a router, where nearly all control is independent of the data. The last column
is the flood's bytes over the data of the full rate, 131 GB.

| | control | of which the flooder sent | the flood's share |
|---|---|---|---|
| no flooder | 385 MB | | |
| slots, the relay rate, and one answer to each request (b784653) | 6,593 MB | 4,054 MB | 4.7% |
| and a flooder is shut out, declarations go without their keys, and not to neighbours that sent them (dc963e8) | 955 MB | 65 MB | 0.43% |

We had guessed that relaying was the whole cost. After it was bounded, two thirds of the bytes were the flooder's own, and much of
the rest was the mesh advertising the flooder's 75 links, which failed each time that its unread messages overran a stream. Reading
it slowly helps neither. A neighbour that sends forged messages inside an authenticated session is provably faulty, so its link is now
closed for a minute, as BGP would. Only flooded messages count: what is passed along a route may be another router's fault.

What remained was mostly the defence: 75 neighbours each flooded a complaint. Now only the first 2`f` + 1 do.

At the full rate the simulator then holds every limit: control is 0.93% of the data at dc963e8, and 0.77% at 1fe2247, whose
flooder also fills all its slots with segments.

**As 640 processes it fails.** On four hosts of 8 cores (1fe2247), which were three quarters busy before the flood, and again on
eight that were under half busy, the first second of the flood used up the hosts' CPU. Links then failed, and their advertisements and
new sessions kept the hosts overloaded to the end: over half of all packets were lost, hundreds of sound links and segments were
`unstable` or `lossy`, and most routers stopped sealing. On eight hosts six epochs were disputed. No correct router was blamed.

The flood is about 130 items (45 records, and an advertisement from each neighbour that shuts the flooder out), and we estimate
150 ms of CPU for each router. That is little for a router with a core of its own, and 15 core-seconds at once for a host with a hundred.
We guessed at the path search, but a router made only 140 to 260 in the whole run. A profile of that second is flat: the kernel 38%, our
code, signatures and the allocator 17% each. Not verifying known certificates again, which the second run had, did not save it.

a1bb066 spreads those items over three seconds. In the simulator it adds about 250 MB to a short run, which
would bring control to about 0.96%. It was not run as processes, so it was removed again. It is the first thing to try, and the second is
why an overloaded mesh does not return to rest. [That was found later](storms.md).

## Late declarations

A late record makes routers skip epochs, and slots are an endless supply. So the exception for records that make no difference had to stay, and it
was wrong twice on the way.

- We first tested whether the set is the same if the author says nothing, or calls all its links lossy, taking links for the
  strongest thing that it can say. They are not: its segment `a b x` counts toward naming `x`, and its link `a b` does not. Now the
  worst case is that it speaks against every router. The model failed without that. [Deferral](../bugs/open/late-author.md) has since replaced the exception.
- Neighbours complained only of what was late for them. An author that is 50 ms early for its neighbours is late for everyone else,
  once a second, within its rate. Now less than a second to spare is a lapse.

## Convictions that last

| idea | why not |
|---|---|
| each router remembers what it once concluded | A router with an empty disk, or another order of arrival, concludes something else |
| convict if any subset of the accusations does | It is monotonic, but the search is over every set of `f` - 1 routers |
| go through the accusations in the order of their epochs | Nobody signs those epochs, so an attacker can change the order afterwards |
| **store and flood the accusations that convict, as a record** | Chosen. It costs one more fsync before a conviction. The search runs once for each new accusation, and may give up without splitting an epoch |

A witness's pardon was the other way to lapse. Letting findings outlive their witnesses' keys would let dead keys, which no longer
count among the `f`, convict anyone for ever. So the operator says in the pardon which convictions stand, and `tally pardon` fills that in.

Once something is blamed, accusations that hold it are refused. That matters with segments: a hub that alters packets is accused in
every segment through it within one interval. A liar that spoils only segments through one neighbour is never convicted, so the
same rule accuses their common link after `f` + 1 of them, which ends that flood too.

## When the slots are full

Merging segments into their common first link is the obvious way, and frames the author: a liar three hops away spoils segments
through each of the author's neighbours, until its sound links are all lossy. So a merger keeps the far router and forgets those between.

## Size

`verdict` was to stay at 1,230 lines. It has 1,800, of which 100 are summaries. Antedating and the registers went. Spent epochs
stayed, as they guard against clocks that step back, which slots do not change. So did distrust: without it a late author with one
accomplice among few neighbours stops all sealing.

## Corner cases

Details that [the manual](../../docs/reference/protocol.md#verdicts) leaves out, as they stood at `010bce74`.

A router that is starting may lack pardons, so new findings wait on its disk until it has caught up, through restarts too. Those that turn out to be void are dropped.
While one waits, a router that has heard at most `f` neighbours gives the others Δ to answer.

Blame replaces whatever is held against the links and segments that hold it, and further accusations of those are refused.
One that names an earlier epoch than that blame is kept, but only 256 times after a boot. From then on the router gives the blame that earlier epoch, and floods it instead.

A router that first hears of the old certificate afterwards still takes its links into the map, as down, and passes it on once, so that all refuse the same routes.

A router notes on its disk each conviction by witnesses that it holds, with a checksum. If one falls, to another router's pardon or to a higher `f`, it is *lapsed* there:
the router raises an alarm, and routes its own traffic as if the convict were drained. That is neither flooded nor sealed, and is not obeyed in observe-only mode.
It ends when the conviction is back, when the convict's own key is killed, or when a pardon comes that lists it as `lifted`. A pardon that the router had
before the conviction lifts nothing. A pardon of generation 0 kills no key, and only upholds or lifts.

**`lossy`** and **`unstable`**: a link or segment, on the word of one of its ends, whose penalty for it has grown too high. It blames no one, and routes still cross it as a last
resort. A router is `lossy` as a whole if no `f` others touch all its lossy and accused links and segments, and `unstable` if
that is so once the unstable ones that other routers declare count too. Its own may only show that its neighbours crash. Nor do those count that say `was_cut_off`: their author was itself
cut off within the last 2 minutes, that is, links that failed together, or whose short cuts it counted in the same second, left it in a smaller island than a neighbour's.
A verdict that is only for an overdrawn ration does not count against the routers that it marks as `spared`. Those are the ones with no link in the segment that has failed since 2 minutes before the overdraft, but toward a router that those failures left in a smaller island.
A link's verdict spares the neighbour if the link has had short cuts lately, and its other offences alone would give it no verdict: such cuts show only on a busy link, so the author cannot tell whether it was itself cut off.

An author has 32 slots for its *declarations* of `lossy` and `unstable`, and takes the lowest that is free. It leaves 30 s between a slot's versions, and declares no
segment of which a part is blamed, or has a verdict as grave by this same author. When all slots are full, it merges those that share a router at the same
distance: `a * * x` stands for every way from `a` to `x` in three hops, and counts toward naming nobody. It merges onto a
neighbour only if no `f` other routers touch those segments. If over 16 verdicts wait for slots, they are merged likewise before they take any.

A correct neighbour's declarations come at least a second before their epoch, except in the first Δ of a session. One lapse in 8 s is forgiven, with two in hand. If a neighbour is late more often,
its first 2`f` + 1 neighbours, by id, complain of it. That is judged as the record arrives, and excludes nothing: a slow disk is enough to cause it. If the lapse is that its declarations are beyond the budget, they also call their links to it `lossy`, as they do for one that floods.

They call them `lossy` too if it has signed a version of a slot within 30 s of two others, in any branches and by their epochs, which no delay can bring about. For a minute each neighbour then puts off the declarations that this author
hands in itself, and then asks for them again. It takes them from any other router. An author that keeps to the rate can fill all its slots.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `recovery.md`, "A lost or damaged disk":**

It works out its suspects and its wires again, and begins its probations anew.
