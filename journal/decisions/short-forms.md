# Shorter reports and summaries

## The problem

Simulated Harrowgate broke one limit: control traffic was 0.58% of data, where 0.5% is allowed and the aim is 0.4%. Detection was not to get slower, and the count was to stay as it is.

We ran the whole scenario at 8def1ead, and wrote out every report of one run in 32 and every summary of one segment in 17. Figures are for a router and second.

| 239 reports, 52 bytes each | bytes | 53 summaries, 220 bytes each | bytes |
|---|---|---|---|
| 500 notes | 4,290 | counts and sums | 3,580 |
| of that, their tags | 2,010 | signatures | 3,420 |
| routes | 3,240 | filters of fingerprints | 1,300 |
| the reports' own tags | 1,910 | answers' hashes of their openings | 910 |
| missing packets | 1,000 | tags, routes, intervals, field numbers and lengths | 2,500 |

Of the reports, 42% told of loss, 39% were clean and had 32 to 255 packets, 9% had 256, and 7% answered a probe.
Of the openings, 59% had saved up four intervals, 26% were of thick segments, and 12% of the first interval after the start.

**Three guesses were wrong.**

- That congestion multiplies summaries. Objections, debits and accusations caused 2% of the openings, and under 1% were repeats.
- That a summary mostly travels alone. Three share a chunk already, so holding them back would save little.
- That copies are those of cross-examination. In a later run, [trials of doubted queues](doubts.md) had sent 81 MB by second 54, and all copies of a whole run were 149 MB.

So hardly any message is needless, but many of their bytes are.

## What was done

| change | why it is safe |
|---|---|
| **One tag for a report and its notes.** Each writer XORs its tag into the report's, and a note's position and flags share a byte | This is the aggregate MAC of Katz and Lindell. A note now has 64 bits of tag, not 32, and none can be cut off. Positions must fall, as equal tags would cancel |
| **A report's route is packed on each link:** ten bits an id, and none for the link's ends | It needs no state, unlike [a label](long-routes.md#reports-keep-their-route) |
| **[Short answers](control-work.md#short-answers-built-and-left-out)** leave out what the opening said | The opener restores the signed bytes |
| **A summary is packed on each link** | The receiver restores the signed bytes. Evidence and `tally-verify` are unchanged |
| **A trial stops copying a customer** that has had 640 copies pass, over 4 s | That would have cleared the router, had this customer been the victim. A trial with a thin victim lasts 20 s, and sent up to 11,000 copies of others. It still lasts as long |

All five apply above 64 routers, and every router reads both forms. Short answers had been left out because they redrew two marginal scenarios. Small meshes have few reports and summaries to shorten.

## What each gains

`harrowgate`, seed 8, simulated, one run each. The changes were run together, and each row gives the bytes of its own kind.

| bytes/s a router | before | after | of data | by |
|---|---|---|---|---|
| reports | 12,890 | 8,956 | 0.136% | by the sample, 2,400 for the one tag and 1,500 for the route |
| summaries | 11,820 | 8,330 | 0.126% | by estimate, half each for short answers and packing |
| copies | 3,114 | 2,295 | 0.035% | trials. A few ingresses make most copies, so this may be chance |
| hellos and bare receipts | 2,935 | 2,980 | 0.045% | |
| headers of control's own datagrams | 2,378 | 2,310 | 0.036% | |
| markers and framing | 1,583 | 1,562 | 0.024% | |
| admissions and their offers | 1,570 | 1,539 | 0.024% | |
| records | 1,481 | 1,381 | 0.021% | |
| all, with the rest | 38,235 | 29,805 | **0.452%**; before, 0.581% | |

**No CPU is saved,** but for the copies. There are as many messages and signatures, and each hop now packs and unpacks some 300 a second. That was not timed.

## Whole runs

Simulated, one run each, and judged by `scripts/check-run`. Seed 22299 was drawn at random. No run gave a sound link or segment a verdict.

| | control, % | bypassed; excluded; named, s | lost, % | limits |
|---|---|---|---|---|
| `harrowgate`, seed 8, at 8def1ead | 0.581 | 0.2; 0.21; 0.86 | 6.7 | misses `control_share`, by the simulator's own check |
| the same at 537a3897 | 0.452 | 0.2; 0.20; 0.67 | 6.5 | holds |
| seed 22299, at addabaeb | 0.407 | 0.2; 0.22; 0.64 | 4.5 | holds |
| `site-lost`, seed 14, at 8def1ead | 0.688 | 0.1; 0.21; 0.85 | 6.1 | holds, so [its three `unstable` segments](held-markers.md) are gone |
| the same with the short forms | 0.569 | 0.2; 0.20; 0.59 | 6.4 | holds |

Six sites as 96 processes rejected no tag and no message as malformed. There a report took 29 bytes and a summary 148. These changes were not measured by themselves as 640 processes.

## What is weaker

- A note under a wrong key voids its report, where it was passed over before. A liar on the route could always drop the report. A correct router has a wrong key only until a new certificate reaches it, and the ingress then finds reports missing, which blames nobody.
- A short answer is dropped if its opening is no longer held. If the other end's opening has settled only some of those intervals, the rest wait 3 s for the repeat.
- A dropper that harms a small flow of a large customer, while the trial takes another customer for the victim, passes more easily.
- A capture no longer shows the receiver's id in a report's route, nor the counts that an answer shares with its opening.

## Why not 0.4%

That takes 3,500 bytes/s more. Tighter fields might give 900: two bytes of a report's run, two of its time, and words on full links that no note needs. All else changes what is detected, or when. None of these was built, and the gains are estimates.

| option | bytes/s | its price |
|---|---|---|
| no signature on an answer that agrees | up to 1,700, and half of all signing | The method says that both ends sign |
| half as many early reports of loss | 2,000 | An egress cannot tell overflow from an attack, so a thin victim on a full route waits twice as long |
| clean reports every 12 s, not 6 | 1,500 | A swallowed run is noticed as much later |
| thick segments save up too | 1,800 | Their summaries come up to 15 s later |
| admissions only on request, while many are `congested` | 800 | Each comes 3.6 times now. It would take several turns a hop |

## Edited tests

The control bytes that `test_work.py` records fell from 16,900 to 12,400, and its ceiling with them. The fuzz targets `frame` and `control` now also pack and unpack.

## A second reader

Those edits are stricter. But four places still read a report's route in the long form.

- **A full queue ended the router.** It looks at the routes of waiting reports to choose one to drop, and a packed one has none there. Any ingress that makes reports exceed their budget could bring that about. `GivesWayInAFullQueue...` has it.
- **Three attackers let every short report pass:** `silence`, `blink` and `replay`. So `excuses` and `flood` had become easier. With that mended, `excuses` holds on its seed.

Both got past the suite because its attackers live in small meshes. So the short forms and held markers were once forced on in those too. In 300 random scenarios from seed 5550000 no correct router was blamed; four failed, three of which also fail without.
Of 442 attack tests two failed. One reads a long report itself. In `ALossNoteWithAForgedWitness` the dropper is left in 3 s but never accused, just as if it had dropped the reports: **above 64 routers that test's claim does not hold.**

**Since then** the joint tag of a short report has been taken out: see [forged-notes-go-free](../bugs/fixed/forged-notes-go-free.md).
