# The page shows what the commands know

## The problem

A tester used the page of 0.3.0 beside the commands. It showed no drain and no order, and empty meters on a map without capacities. It said
"11 of 11 routers answer" while `tally explain` said that 43% was lost for want of a way. A cut link left the headline green, and had no name.
With all routers stopped the map was blank, and `tally web` would not start. Evidence was only a command, which needs access to the routers.

## What was chosen

Only the chosen designs were built. The others were weighed, and not measured.

| for | chosen | instead of | why |
|---|---|---|---|
| Orders | The list of `tally show orders`, from one function. The page draws an order if more than `f` hold it, or half of those heard and the operator's signature verifies | Every order, with "1 of 7", as in the table | A liar could put any router's name, and a reason of its own, on the map. A vote alone would show no order to one who asks a single router |
| A link's drain | The word of its ends | Each router's signed advertisement | 640 more questions a view, for links of which neither end answers |
| Rates | The difference of two statuses' byte counts, over the router's own uptime | A meter in the router | Nothing is added to the packet's path, and routers of earlier releases have the counts |
| No way | The parts of the map, without convicts, accused links and what is down | Each router's routes | Those are 640 lists of 640. Unproven links count as working, so a liar's claim draws no split |
| Dates of drains and lost ways | When `tally web` saw them | New events in the router | A router forgets its events at a restart, which is what follows a drain |
| The last known state | `last_known`, inside a view that still says that nobody answers | Serving the old view as the view | No script that reads `view.json` can take it for fresh |
| Evidence | An address of its own, verified at each download | Inside the view | The view is sent every second |

A proxy may send its error page in JSON. The page took any JSON for a view, and so looks at the status first.

## Cost

`tally web` before and after, in turn and twice each, on four cores of a host with a load near 90.

| | before | after |
|---|---|---|
| 10 plain routers, one convicted, one order: CPU for a view | 30 and 31 ms | 31 and 27 ms |
| its size; peak memory | 4.2 KB; 22 MB | 4.6 KB; 23 MB |
| its questions | 10 each for the status, events, evidence and credentials, and 6 maps | the same |
| 640 stand-ins, 9,000 busy links without capacities: CPU for a view | 2.4 and 2.3 s | 2.6 and 2.6 s |
| its size; peak memory | 250 KB; 338 MB | 724 KB; 359 MB |
| questions for one reading | 640 statuses, 7 lists of events, 8 maps | the same |

The stand-ins replay a simulated Harrowgate and cannot sign, so each of their views took two readings. Nor do they answer in parts, as 65 real routers and more do.
The 17,700 rates are what the view has gained in size. Of 640 routers a view is made at most every 1.9 s, however many browsers ask, and never while none does.
One question is new, for the signed orders. It is put only if 2`f` routers or fewer answer.

## What a tester made it say

[A tester](../runs/testers-of-speed.md#the-page-by-a-second-tester) made the page say false things. `tests/e2e/test_page_hearsay.py` has a test for each mend.

| the page said | the mend |
|---|---|
| A router that answers is down, by its neighbours' events alone | Of such a router they can tell only of the time before its start, and until its own first link came up. The row names them |
| A router that answers and has no link is down | It is `cut off`, if the map says so. It then counts among the parts with no way between them |
| A full link to a name that a liar made up | Loads and full links are filtered by the map |
| An undone order, held by a liar beside one correct router | An order that `f` or fewer hold says whose word it is, and that it may have been undone. Leaving it out would show no order to one who asks a single router |
| Drains that the other end denies | The row names the one end that tells of it. Five ended rows are kept of each drain, and repeats are listed last |

## What is left

- A neighbour can still date a router's outage back, to before that router's start: no event of the router goes back so far. The row then names that neighbour.
- A link that one end calls down is drawn so, and only the list says whose word that is.
- `tally explain` leaves out a full link unless its far end is a router of the mesh that, if it is heard, has that link too. A liar can still name one that is not heard.
- Liars that are half of the routers asked can show an order that the operator has undone, as their word, until the time that was signed runs out. A lone one also draws the map, with its drains.
- Accused segments may close the last way while the map is still joined. The page then has only the loss.
- The last known state ends with `tally web`. If routers stop one by one, it is that of the last to answer.
- A report draws no drain on its map, and has its evidence beside it, not as a download.
- No tester has tried the mends above.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `noc.md`, "The page":**

`tally web` serves the map on `127.0.0.1:7476`.
If no router answers at its start, it warns and waits for them.
The search box takes a router, a site or a prefix, or part of one, or an address; a click on a router seeks it too. The page then lists only those routers' verdicts, failures and links.

| it shows | by whose word |
|---|---|
| The busiest links: what each is offered in one direction, over its capacity. Without a capacity, the rate of customers' packets since the last view | the end that sends, and only of links on the map |
| Each link that is or was down, and for how long | its ends. The list says so if only one tells of it |
| Each router that is or was down | the map, or its neighbours, whom the list names if they are three or fewer. One that answers can have been down only before its first link came up |
| A router that is *cut off*: it answers, and has no link that works | the map |
| Drained routers and links | the router, or the map if it does not answer. A link's drain shows only while one of its ends answers. The page says so if only one tells of it |
| Orders, with their reasons and their time left | more than `f` routers. Or half of those that answer, with the operator's signature: the page then says whose word it is, as the order may have been undone |
| Parts of the mesh with no way between them, as when a convict was the only way, and what customers now lose | the map and the proven verdicts; the ingresses, as in `tally explain` |
| The evidence of a verdict in force, as a download, also at `evidence?id=convicted:ROUTER` | `operator.pub`: only what it verifies is served |
| While no router answers, the last view and its evidence, marked as old | the memory of `tally web`, until that restarts |

Routers are asked only while a browser has the page open, so drains, lost ways and silence are dated by when a page saw them.
