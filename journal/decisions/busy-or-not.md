# Telling a busy router from one that only says so

`congested` is a router's own word, and excuses loss. The first `explain` repeated it, and listed full links by each
router's own figure for their load. It told the same story of a busy router and of a dropper.

## What to set beside its word

In a lab, three routers with a link of 3 Mbit/s each said that they were congested. One was handed too much. Two had room and
dropped 30% of a customer's packets, and one of those kept its link full of junk.

| the witness | busy | dropper with junk | dropper without | |
|---|---|---|---|---|
| the router's own load | 129% | 21% | 21% | It can say anything. These two did not trouble to lie |
| the far end: was the link full? | yes | yes | no | Junk fools it |
| the neighbours before it: what did they hand it for that link? | 127% | 17% | 34% | **Chosen**, with the far end's word beside it |

The segments' counts have neither bytes nor ingresses, and the far end's view of ingresses can be forged by the suspect. So
each router has a meter for each link of each neighbour ([onward_loads.h](../../src/core/dataplane/forward/onward_loads.h)). It keeps the
busiest second of the last 5 to 10 minutes, because traffic leaves a full link within seconds, and the operator comes later.
It runs all the time, because the load comes before the declaration. That took 0.6% of a simulation of Sprint.

## The reading

Queues are fair between ingresses, so a router's own traffic cannot crowd out transit that needs under half of a link. Below
half on every link, the word is *not borne out*; from 85% on any, the router is *busy*. Each neighbour's busiest second is
added up, which errs toward busy. On two seeds each of `busy-hour`, `stay-home`, `honest-storm`, `one-customer`, `long-flows` and
`only-way`, correct routers that said they were congested were read as busy 173 times, as unclear 13 times, and never as not borne out.

It is a hint, and no verdict follows from it:

- A dropper on a link that its neighbours really load to half or more is not singled out. The one in `only-way` was unclear.
- An accomplice upstream can claim to have handed it more. With junk on the link, the pair reads as busy.
- Lying neighbours can make a busy router look suspect.

## A restart that keeps its routes

A TUN device dies with its daemon, and takes the kernel's routes along. A routing daemon then needs up to a minute for a full table.

| | |
|---|---|
| A persistent device | It loses its carrier. The kernel deleted FRR's routes, which had not come back after 30 s. BIRD lost its IPv6 route |
| systemd holds the descriptor | **Chosen.** No route changes under either, and 1.2 million are followed again 1.3 s after a kill. A stop still removes the device |

The second was seen with a stand-in that speaks systemd's protocol, and not under systemd itself.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `alerts.md`, "Full links":**

longer one, unless it would take over 30% of that way or [many routers are `congested`](../../docs/reference/policy.md#avoiding-congested-routers). The router withdraws its word after 5 quiet minutes. One that has just restarted may say only that it cannot tell, which `tally explain` calls a precaution. One whose link is too thin for its segments' [summaries](../../docs/reference/policy.md#summaries-that-wait) says that, and needs more capacity there.

Here `busy` really is, and `stuffer` drops a customer's packets and fills its own link with junk:

```console
$ tally explain
stuffer is congested. That is its own word. It is not blamed, and is still used.
[...]
Neighbours    They leave it open: a link was full, and the traffic of its own customers can fill it
              beside theirs.
Links         stuffer to e: neighbours handed it up to 17% of the link's capacity, which entered at
              a (17%). e saw it full. The rest is stuffer's own: its customers' packets, or junk.

busy is congested. That is its own word. It is not blamed, and is still used.
[...]
Neighbours    They bear it out: they handed it enough to fill a link.
Links         busy to d: neighbours handed it up to 127% of the link's capacity, which entered at b
              (110%) and a (17%). d saw it full. busy says that it is offered 129% now.
```

`stuffer` looks just like a correct router whose own customers fill the link, so only you can tell, from what they send.
**The mesh will not exclude it** while it spares protected packets, and traffic that has no other way goes on losing.
