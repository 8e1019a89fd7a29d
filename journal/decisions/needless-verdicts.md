# A thousand verdicts on one silent hub

**Problem.** In `excuses.yaml` one core router blocks all summaries. Some 20 s later every end of every segment through it called that segment `lossy`:
over 600 declarations in 14 s, each flooded over 9,000 links, most of 0.33 Mbit/s. Records go before data, so bystanders had outages of 5 s, and sound
segments became `lossy` too. The rule that broke is that no router multiplies another's work.

The cause was the mend for `forestall`. A verdict on a part of a segment used to make a declaration needless, so a liar could speak first and take it back once its judge
had moved on. The mend was to heed nobody else's word.

**Options.**

| | why not, or why |
|---|---|
| Go back to dropping a verdict that another's covers | `forestall` returns. Nor is it enough: intervals are aligned, so the ends all decide in the same second. Hundreds are signed before the first have come round |
| A bound for each author and suspect | The authors are hundreds too. And a router with no more than `f` links can never be named, so its judges must be able to declare every segment within the minute |
| A wait that is uniform over some seconds | What is signed while the news is on its way still grows with the crowd |
| **Keep a covered verdict for its probation, and before signing wait a time whose density grows exponentially** | Chosen. It is how receivers of a multicast avoid answering all at once (Nonnenmacher and Biersack, 1999) |

Only the last was built. The others fell to arithmetic and to the timing of the storm.

The wait is at most 2.4 s, which is what promise 2 had left. It follows the number of links of the segment's busiest router, so small meshes hardly wait. It stands still while the verdict is covered, and is never drawn
again: a liar that keeps speaking and taking it back gains those 2.4 s in all. When the first authors lift their verdicts, the rest go on from where they stood, and so do not speak all at once either.

**Measured**, with one silent hub and `f` = 5. One run each.

| | a hub of 32 links, 65 routers | | Harrowgate, 20 packets/s a router | |
|---|---|---|---|---|
| | before | after | before | after |
| records stored at a bystander | 2,954 | 27 | 356 | 35 |
| control other than summaries, whole run | 41.3 MB | 7.3 MB | 1,901 MB | 1,582 MB |
| first harm to exclusion | 26.2 s | 26.2 s | 17.3 s | 18.5 s |
| the hub is `lossy` as a whole, at second | 44.8 | 44.9 | 44.8 | 46.3 |

Run on to 760 s, the small mesh stored 50 more, the liftings included. Of 1,500 random scenarios 7 failed before and 6 after. One of the 6 is new, and its scenario fails on 29 of 40 other seeds before and on 32 after.

**What it costs.**

- When a cover is lifted before our own probation ends, the segment is unexcluded for the rest of our wait. The hub above was readmitted twice, for 0.1 and 0.2 s, when its first judges' probations ended.
- A waiting verdict is not on disk, so a restart forgets it, as it forgets the penalty.
- Cover is judged by what routing obeys now. A liar that keeps replacing its own verdicts before they count is avoided all that time, but by argument need appear in no sealed epoch.
- A verdict on a segment's end router covers it too. While that stands, a dropper in the middle is left by its victims, but only other segments can exclude it.

**Not mended: records still go before data, without a cap.** Five routers that each fill their slots at once (350 records in all) stopped the data on a link of 80 kbit/s for 4 s, and on one of 0.33 Mbit/s for 1 s.
A router behind that link which then restarted with an empty disk fetched the ledger with its certificates: its customers were out for 7 s at 0.33 Mbit/s, and still 15 s after the restart at 80 kbit/s.

## Corner cases

Details that [the manual](../../docs/reference/policy.md#declaring) leaves out, as they stood at `010bce74`.

**Hold-off.** One silent hub spoils hundreds of segments at once, and a few dozen declarations are enough to name it. So a verdict on a segment of three or more routers
first waits a random time. If the segment's busiest router has `d` links, one verdict in `d`²/16 does not wait, and that share doubles every 0.4 s. It is never less than one in 64, so the longest wait is 2.4 s.
The wait stands still while a router, link or shorter segment in it has a verdict as grave, on anyone's word. That word may be a liar's, so the verdict is kept for its whole probation,
and its wait goes on as soon as the other is lifted. Verdicts that find no free slot are kept likewise, and the one that has waited longest gets the next. One that the ledger refuses for another reason is tried again after 3 s.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `policy.md`, "Declaring":**

- **Hold-off.** One silent hub spoils hundreds of segments, and a few dozen declarations are enough. So a verdict on a segment waits a random time of up to 2.4 s, longer on average the more links its routers have.
  It also waits while a part of the segment has a verdict as grave.
- **Full slots.** Verdicts on links take their own links' slots once half of the 32 common ones are in use. When all 32 are, the author merges verdicts that share a router into one with `*`, or takes the slot of the segment's first link. Others wait for a slot.
- **Withheld verdicts.** A dropper could keep its verdict from the routers behind it. So a summary says whether its signer has a `lossy` verdict on the segment. If the other end has no such verdict 6 s later, it declares its own.

**Scheduling summaries:**

A segment with under 2,000 packets saves up four intervals for one summary. It does not after a debit, an objection or unusual overflow, or while one of its routers is in an accusation.
Unless this router lags, it does not either for a minute after the pardon of an inner router, or for 20 s after a trace along the segment went unanswered.
An interval is kept for a minute in which the links are up, or 10 minutes in all.

A router relays 400 openings a second from the neighbour that signed them, and four times as many for each further hop, or for answers. For one segment and direction it relays 8 openings and 8 answers in 5 s. On a link, segments take turns.
