# Status 0 takes most of the mesh

## The problem

[Signed answers](signed-answers.md) let the 2f + 1 nearest routers speak for the mesh, and their own maps said whether they were cut off. Five bugs had that cause:
[a site whose links still look up](../bugs/fixed/site-before-the-timeout.md), [routers that stood still together](../bugs/open/paused-answers.md), [a site with an old key](../bugs/open/stale-site-seals.md), and liars that [withhold a pardon](../bugs/fixed/liar-withholds-the-pardon.md) or [draw the map](../bugs/fixed/map-from-the-boaster.md).
`tally pardon` had it too: it said "its old key is dead", with status 0, while two routers were silent.

## The rule

An answer is complete if over (n + f) / 2 routers were heard, or signed and hold the same. That decides the exit status only. [The manual](../../docs/operate/incident.md#who-holds-an-answer) has the cases.

## The options for a large mesh

| option | why not |
|---|---|
| Ask up to 65, and leave status 0 to a NOC | Every answer at one socket of a larger mesh would have status 3 |
| A muster for each answer | By its budget, the fourth within five minutes goes unanswered at 640 routers, and a pardon then waits too. A larger budget would let one advertisement cause n signatures twice a second. Not built |
| Remember the last muster | It shows nothing of a cut that came since. Not built |
| **A canvass with more routes** | Chosen. The asker sends a message for each signature, so it multiplies nobody's work, and tools already share queries |

Only the chosen one was built. An [earlier quorum](../bugs/fixed/liar-withholds-the-pardon.patch) decided the verdict, and so let a crash take a conviction away.

## What the design had to gain

- **Who says how large the mesh is.** A median fails, as liars choose which answers to pass on: two liars and one correct router are then a mesh of three. So each signer signs n, and a set is a quorum if it is one by the word of each member. It has a correct member, and a liar that inflates n only leaves itself out.
- **Signing is not agreeing.** A liar could pass on all the true answers beside its false story. So a signer counts only if it holds what is shown as fact, and no more verdicts or down links than that.
- **1 KiB goes to the far routers.** By calculation, all items would come to 15 MB at 3,200 routers with 4,000 verdicts. The nearest still get them all.
- **The asker paces itself.** Its routes make a tree, so it need only copy the budgets of the first four relays. A relay counts a short query as ¼ KiB, and its signer still as 1.
- **Read again before asking again.** Signatures that hold more than an earlier reading are as good for the next, so the far routers are asked only every other try.
- **`congested` need not be held by a quorum,** as it comes and goes within seconds. It cannot be left out.
- **A pardon and a new key are items of a query,** and not a digest in a muster. A digest would differ for any other pardon that is on its way, and a NOC may not call a muster.

## What failed

- To keep a liar from showing one verdict twice, ids were compared without their namesakes' numbers. Two true convictions of namesakes then counted as one, with status 3. Evidence now tells them apart.
- The tool gave up after 1 s without a signature, which had been ample for the nearest. A healthy mesh with a link of 600 ms in its middle then always gave status 3. The asker now tells the tool the longest round trip on its map, and the tool adds that, up to 4 s. A longer fixed wait would have slowed every answer beside a silent router.
- The pardoned router was itself named as not reached, if only the folder had its certificate.
- `tally pardon` reports a conviction that fell with the key, unless a router's story said that it had ended before. Once the ledger's dates came with the events, a conviction that was logged and not yet held read like that, and the test of that report failed. The earlier pardons now decide.
- `explain --customer` at first needed every router. But the manual says to ask the ingress, and the answer says whose word it is, so that was undone.

## Measured

`bench/one_socket.py`, on four cores of a busy machine, with links of 2 ms. Three routers were each asked 6 or 12 times without a pause, and every answer was complete.

| mesh | signers | first answer | median | worst |
|---|---|---|---|---|
| 7 routers, f = 2 | 7 | 0.05 s | 0.04 s | 0.51 s |
| 200 with 14 links each, f = 5 | 108 | 0.45 s | 0.34 s | 0.47 s |
| a plain ring of 200, f = 5 | 108 | 1.63 s | 1.44 s | 1.63 s |
| 400 with 10 links each, f = 5 | 208 | 0.72 s | 0.72 s | 1.75 s |

Before, an answer at one socket of the larger ones waited 1.4 s for links to time out. The worst of the smallest is the limit of two queries a second.
With 3,200 routers and 4,000 verdicts, `bench/explain.py` went from about 1.5 s to 3.5 s. That includes its own time to sign for 1,600 routers, in Python.

## What it costs

- An answer at one socket costs (n + f) / 2 + f signatures, and the asker and the tool check each. A NOC hears a quorum itself, and costs 2f + 1 as before.
- In a mesh of up to f + 2 routers, one that is off gives status 3. So does the larger side of a cut, unless it is a quorum: 5 of 9 with f = 2 are not.
- Liars can force status 3 where they are the only way out, or in a mesh of 3f routers or fewer.
- A pardon exits with 3 while any router is off or catching up, after 3.5 s. A rotation has one more step.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `answers.md`, "Who holds an answer":**

| if | the tool says | in JSON | exit status |
|---|---|---|---|
| fewer than a quorum answer or sign, or at most f sign | "may be behind", beside the same content | `may_be_behind` | 3 |
| too many hold more verdicts or down links than are shown, or other orders, or lack one that is shown as fact | the same | `may_be_behind` | 3 |
| you name at most f routers, and they call a link down that the mesh does not | the same, and `unproven` | `may_be_behind` | 3 |
| more than f hold a conviction that is not shown | "may be behind", and the convict | `may_be_behind`, `missed_convictions` | 3 |

A convict's signature does not count, nor does that of a revoked key. In a mesh of up to f + 2 routers the quorum is all of them:
with four routers and f = 2, every answer may be behind while one is off. Routers pass for a mesh of f or fewer only if their certificates, and those in the operator's folder, name no other router, and give a size of less than twice their number.
`agree` exits with 1 unless every router of the mesh but the convicts was asked and has answered. It takes one that may be behind for one that did not. If all that you ask may be behind, it exits with 3.

Each try waits until no signature has come for 1 s plus the longest round trip on the map. One that takes over 5 s does not count. Before it calls anything unproven the tool tries again, through up to f + 1 of the routers that you name: for 1 s, or 3 s if the verdict is new.
`watch` asks when a verdict is news, and warns when its routers fall behind. It prints `missed` if a router has logged over 2,048 events since it was last read. The page asks when something changes, and every 30 s.
One answer can have some 3,000 links signed for, or tens of thousands of verdicts that the signers hold alike. The rest are `unproven`.

Beyond the 2f + 1 nearest, routers are asked about 1 KiB of the answer, proven blame first, which is some 40 verdicts or links. Of the rest they sign only their counts.
So in a longer answer, f liars and one correct router that they keep in the dark can pass off a verdict other than a conviction that has ended.
Where all questions must cross one chain of four routers, 240 leave at once and 48 a second after that, for up to 30 s. A NOC hears a quorum itself, and has only 2f + 1 sign.

With 3,200 routers, f = 20 and 4,000 verdicts, `tally explain` at one router takes about 3.5 s on four cores (`bench/explain.py`, which makes up that router's answers).
It tells the 100 gravest verdicts in full. Name a router, or use `--json`, for the rest.
