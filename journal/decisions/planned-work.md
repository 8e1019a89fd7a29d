# Planned work is no fault

**The problem.** An operator tried an upgrade and its rollback, with drains, on 15 routers. No ping was lost, but two routers and eight links became `unstable`.
A link could not be drained, a drain did not last, a suspect could be drained only through its own socket, and a mended link sat out its ten minutes.
The fourth complaint, a detour of 640 s after a new capacity, was already mended; it now has a test on real routers.

## When a failure is free

| rule | three drained restarts | a drained attacker on the only way, which drops for 1 s in 11 and resets its link |
|---|---|---|
| before: never | `unstable` | verdict at second 20 |
| the drain was advertised 2 s before | no verdict | verdict at second 42 |
| **and the judge saw no packet cross it for 2 s** | no verdict | as soon as without the drain |

I built the second first, guessing that the segments' ration of outages would cover whatever still crossed. It does, but it allows three outages where
the link's penalty allows one, so the drain bought two more. The third rule needs a look at each packet, but only at routers beside a drain: the others test one flag for each batch.
It also gave `tally drain --wait` an exact signal. The first version read counters, which markers keep moving after the traffic has left.

The test that compares an attacker with and without the plea found an older gain too. Copies never crossed a drained router, so a dropper
that blamed the wire got its verdict after 15.2 s, and not 10.0 s. Copies now cross as many drains as the traffic itself must.

Segments excuse nothing, not even when their far end is a drained edge: the router before it could then reset that link for free.
A router's own drain excuses no neighbour, for the same reason. A plain drain still ends with a restart, as row 44 of the promises says.

## How long to wait

Harrowgate's two-site cut as 32 processes on one busy core, with `dead_time_ms: 1000`. Four core routers and four edges were each restarted twice. One run each, but for the second row:

| | `unstable` routers | links | segments |
|---|---|---|---|
| bf9ca69b, 3 s after each drain | 4 | 65 | 3 |
| the new rule, 3 s after each drain | 0 | 0 | 19, 9; and 1 on three cores |
| and [ingresses send their last markers at once](planned-work-markers.patch) | 0 | 0 | 11 |
| **the new rule, after `tally drain --wait`**, which took 7 to 23 s | 0 | 0 | 0 |

I guessed that late markers made outages of those restarts. Mostly it was the traffic from before the drain: an account credits, and so counts, the last 1.5 s for each 250 ms of dead time.
So the router now tells `--wait` how long that is, and waits for its last markers too. The last row's restarts were about 100 s apart and not 40, which helps it too.
A router that is the only way for some traffic still spends its segments' ration: twelve of GEANT's, restarted twice in the simulator, left one segment `unstable`.

## Orders

| option | why it lost or won |
|---|---|
| orders as ledger records, with `clear` voiding declarations | the excluded set would depend on a laptop's clock and on an order's end, and a late order would spoil epochs. Not built |
| **the latest order for each router or link, flooded beside the ledger** | the excluded set stays a function of the records. A `clear` only has authors lift their own verdicts, so no bug in it can lift blame |

The price: a `clear` waits for its slot's rest of 30 s, and cannot lift the verdict of an author that is dead or lies. Orders are never forgotten, so refusing a replay needs no clock.
Their number is bounded by the routers and links, and sessions open with only those of 30 days.
A pardon's forgiveness also settles open accounts. A `clear` does not, and spares whatever has offended since it was signed, or a suspect could hold one back and spend it on a later attack.

Non-authors show a verdict's time left from the probation that was signed. Signing it anew at each offence would make that exact, at a record for each; I kept the lower bound.

**Not done:** a drained restart of a whole large mesh was not run, and `tally show links` and the page do not mark drained or avoided links.

Records of `pulse` are identical to those of bf9ca69b. Only runs in which something is drained can differ.

## Edited tests

None. The guide's restart, which `test_guide.py` runs, now says `tally drain --wait` in place of `tally drain && sleep 3`; `promise-check` still runs the old form.

## A restart between two ticks

One rolling upgrade of real routers ended with a segment `unstable`, though every router had been drained first. A link is back 0.2 s after a quick restart, and an account looks at its links every 0.5 s.
If the traffic had returned by then, it saw a failure and recent packets, and spent one of its three outages. Four such restarts in a row are rare, so the suite had always passed.

While any drain stands, and shortly after, idle segments now take note of failures within 0.1 s. That gives a liar nothing, as a link that stays down until the next tick was free already.
`GetsNoVerdictThoughEachRestartIsOverBetweenTwoTicks` has the case. The same events in `tally sim` gave the verdict before the change, in steps of 2 ms, and not in steps of 10.

**A second reader**, by reading only, found no new way to hide loss: the pass credits no packet, skips segments with recent ones, and spares only failures that a tick at that moment would have spared.
But while any drain stands, a router that keeps changing the map can make others walk up to 32,768 segments in one poll, ten times a second. That cost is not measured.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `planned-work.md`, "Drains":**

`--keep`, `--link` and `--undo` are on the router's disk and on those of `f` + 1 neighbours, or all, before the command returns. If that takes over 5 s, as beside a dead neighbour, the router obeys all the same, and the command exits with 3.
If the router's disk is lost or put back, its neighbours hand them back. If it has a new key too, that takes `f` + 1 neighbours or all, and it raises an alarm. While it cannot be written, every `drain` exits with 3. If the entry is damaged, the router raises an alarm, and is undrained until they do. A router can drain 32 of its links.
`tally show status` and `tally show neighbors` show drains, as do the metrics `tallymesh_drained` and `tallymesh_link_drained`.

**From `planned-work.md`, "Orders":**

Of the orders about one router or link only the latest counts, so a `clear` also ends an `avoid`, and an older file is refused. They are dated by the
signer's clock, which must not be over a minute ahead of the mesh's. If all hosts boot with a time before the date of an `avoid` that is in force, it begins again.
An order keeps its time left when [the mesh steps](../../docs/reference/policy.md#clocks). To replace one from before a step back, `tally` signs a second time, with a higher rank. For a file, `tally order` says which `--rank` to sign with.

**From `planned-work.md`, "A verdict's time left":**

`tally explain` and `tally show exclusions` give it. Further faults prolong a probation, and only the router that gave the verdict knows that. Its name
stands before "says" in the reason. Other routers give the least that can be left.

**From `policy.md`, "Drains and orders":**

Routes cross a drained router or link only as a last resort. A link's failure earns no penalty if it, or the neighbour, has been drained for 2 s, and this router has seen the traffic leave. A drain excuses nothing else.

| [order](../../docs/reference/protocol.md#orders) | every router |
|---|---|
| `AVOID` | crosses that router or link, with traffic or test copies, only if no other way exists, not even a `lossy` or suspected one |
| `CLEAR` | lifts its own `lossy` and `unstable` verdicts there, and forgets their penalties and suspects, unless they have offended since the order. Accounts stay as they are |

**Lapsed convictions:**

A conviction by witnesses falls if a witness is pardoned or `f` is raised. A router that had the conviction then calls it `lapsed`: it raises an alarm, and routes as if the convict were drained.
That is neither flooded nor sealed. It ends when the conviction is back, the convict's own key is revoked, or [a pardon lifts it](../../docs/operate/incident.md#a-conviction-has-lapsed).
