# An incident belongs to a key

## The problem

Answers merged what routers said by a verdict's id, such as `convicted:de`. A pardon gives the router a new key, and its next conviction has the same id.
Testers saw the second take the first one's [victims](../bugs/fixed/earlier-victim-hurt-again.md), [evidence and place](../bugs/fixed/second-conviction-rewrites-history.md).
[Detours](../bugs/fixed/new-path-is-the-old.md) and [dates](../bugs/fixed/restart-redates-verdicts.md) were worked out at the time of asking, so they changed afterwards.

## The design

Blame and harm carry the generations of their routers' keys, and are matched by those. What cannot be worked out later is kept when it happens: the detour by the ingress, and the date by each daemon.

| option (all argued) | why not |
|---|---|
| Cut harm at the pardon's date | That is the operator's clock, and a pardon may be handed over long after it was signed. And one count holds both incidents if they are under three minutes apart |
| Tell incidents apart by gaps in the routers' events | A router that was cut off through the pardon, or a liar, bridges the gap |
| Date a verdict from its record's epoch | That is good only to a second, and nobody signs it |
| Keep dates in the ledger's store | One more sync at every router for each verdict, just when a conviction may be waiting for the disk |
| Put dates in the status | They differ between routers, so no two statuses could share their parts |
| Read dates back from `events.jsonl` | It is rotated, and may be large |
| Take the detour from `moved` events | They name no customer, and in a large mesh most ingresses are not asked for theirs |

A verdict without blame has no keys, and shows only its latest spell.
