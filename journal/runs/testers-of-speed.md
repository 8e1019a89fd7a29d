# A test of the work on speed, with real routers

A tester who wrote none of it tried the changes from dcf500b4 to 0640c184: 2 to 30 routers, on four cores of a busy host. Speed was not judged.
The scripts were throwaway ones on the rigs of `tests/e2e`, and are not in the repository. Each case ran once, unless it says otherwise.

## What broke

Both are in the null routes for [FRR's exposed next hops](../bugs/open/next-hop-falls-to-a-shorter-route.md), as they stood at 0640c184. Those routes have since been taken out, and the manual asks for the null route again.

**An edge with `redistribute kernel` cuts two other edges apart.** This is new with 028aed6c.
Edges a, b and c are in full iBGP, and all run. Only a has a shorter route, 10.0.0.0/7, and `redistribute kernel`.
`tallyd` at a adds a host route for b's address, and FRR announces it with a as the next hop. So c sends a all that is for that address, and none arrives.
Its sessions with b time out and stay down, and it loses b's BGP prefixes in both families.

| at a | dcf500b4 | 0640c184 |
|---|---|---|
| no filter | all arrives | lost |
| a filter of just the prefixes in `routes` | all arrives | lost |
| that filter with `le 32` and `le 128` | not run | all arrives |
| no filter, and FRR's own null routes for the mesh's prefixes | not run | all arrives |

**A shorter route that comes while `tallyd` is stopped draws BGP's prefixes, in the clear.** No next hop was exposed while it ran, so it left no null route.
Both families leak before the sessions time out. dcf500b4 leaks too, but its manual asked FRR's users for `ip route 10.0.0.0/8 Null0 200`, which holds in both versions.
From 028aed6c the manual asked for that only under `resolve-via-default`.

## What held

No correct router was blamed, none crashed, and no packet came altered or twice.

| subject | tried |
|---|---|
| the forwarding table | On one thread and on three: an ingress that sends each packet on a new route, beside a liar; a ladder of 30 routers with routes of 15; a conviction and a pardon. On a route of 13 plain routers, six reloads that moved a prefix and changed a cost, and then a conviction, lost no packet |
| sending without a copy | 19 cases at MTU 1,500 and 9,000, with every payload compared: offloads off in the router or the device, an MTU that shrinks, 3% loss, injected `EAGAIN` and `EIO`, a shaped wire, a full send buffer. Only the last two lost packets, as more was offered than the wire carries. There up to 23 packets of a run were overtaken; one was at dcf500b4 too |
| traces on full links | Droppers that lie or plead congestion, one that alters and one that replaces, on links of 3 Mbit/s with a surge, loss and jitter. The one that pleaded congestion was excluded, but not named. `scripts/check-run` counts 9 to 11 correct routers as `congested`, as their links were full |
| pauses | A quarter of 16 routers at a time, with a crash and a liar among them. Then all but one at random, for up to 3 s each, and that one crashed. Nothing sound became `lossy` |
| half-failed sites | Half of each of two sites crashed, and then three of four links between two sites were cut one way |
| SIGKILL as a conviction is stored | At nine chosen writes, syncs and renames of one router, and five of several routers at once. What a router had announced, it held after the restart. A conviction that it held lapsed at a witness's pardon |
| the firewall's sets | A hub of five wires in both families. Errors about each neighbour were refused. Nothing left by a wire through seven renamings (`w*`, `ü`, 15 letters), or after it was made anew, and the saved ruleset loaded |
| exposed next hops | SIGTERM, SIGKILL, restarts, a reload, learned routes, and a shorter route of the kernel's that comes or flaps while `tallyd` runs |
| `tally diff` | Each step of a rotation, an edit in the middle of it, an old folder, a restart with the old `operator.pub`, and no private key |
| the page's login | Nine odd requests, and one behind an admitted request on the same connection: all refused. Of 18 users files, none admitted a stranger |

One wrong line in the users file shuts everybody out, as documented. That includes a third field, a comment behind the hash, and a hash locked with `!`.
A blank before the colon, or a byte-order mark on a later line, shut that user out with no message. Both have since been made to read like a clean line.

## Wrong guesses

- The first runs of sending never reached the new path. At a modest rate a link forms no trains unless it has `batch_ms`. With 10 ms, `strace` showed messages of up to 89 parts.
- A router that is killed between the third accusation and the conviction restarts with three accusations and no conviction. That looked like a loss.
  But it had announced no conviction, and it is `catching_up`; dcf500b4 does the same. When five routers restarted so, all convicted.

## Not tried

More than 30 routers, high rates, a loss of power, a processor without AVX-512, BIRD, address translation, and the firewall's sets for bundles and metrics.

## The page, by a second tester

A tester who wrote none of it read [the page's new parts](../decisions/page-operations.md), and tried them at d238a735 in a browser: seven plain routers, `f` = 2, and sockets that lie. Each case ran once.
No liar got a verdict shown against another router. But the page said these false things.

| who | what was done | the page said | at dcf500b4 | mended: it says |
|---|---|---|---|---|
| one liar, all heard | y reports one `link_down` for the only link of e | "down e", though e answers, and without "by the word of y" | e was drawn as down | "down e – y", by the word of y |
| two liars, all heard | the same for both links of d | "down d" | d was drawn as down | each link, by the word of its liar |
| one liar, all heard | a dates a `link_down` three days back, and its `link_up` at the mesh's start | each of its four neighbours "was down" for 3 days | no such list | still so, but "by the word of a", and only until the router's own first link came up |
| nobody | y is killed, which cuts e off | "down e", though e answers, and never "no way to e". As routers stop one by one, the last to answer are all `down` | e was drawn as down | "cut off e" and "no way to e" |
| one liar, all heard | a makes up a full link to "c, a traitor" | "Full, with what each is offered: a to c, a traitor (500%)" | not shown | nothing of that link |
| one liar and one correct router heard | a shows a signed order that the operator has undone | "avoided c", held by 1 of 2, with no warning | no orders shown | "by the word of a, so it may have been undone" |
| one liar, all heard | a says that its links are drained, but not at its end | four drained links, with no end named, though the other ends deny it | not run | "by the word of a" |

The first four were in `live_outages`, which did not weigh that the router itself answers. The fifth was in `Crowding`, which did not look at the map.
A liar that flaps its drains also pushed the true ended rows out of the list's twelve within seconds. [The mends](../decisions/page-operations.md#what-a-tester-made-it-say) came after these trials.

These held:

- **Evidence.** `tally-verify` accepts the download of a conviction and of an accusation. It is still served once all routers have stopped. A wrong or missing password gets 401, and a foreign `Host` without a login 403.
- **Markup** in a router's name, its site and a neighbour's name is shown as text.
- **A false map** beside one correct router changes nothing. A lone liar draws what it likes, under "This view may be behind".
- **Orders.** An undone one is left out once two correct routers are heard. A liar cannot put its own reason on a true order by a changed or malformed date, nor hide an order from one correct router.

Not tried: rates under traffic, TLS, a NOC, and more than seven routers.
