# One page becomes three

**The problem.** Each fix added its sentence to `docs/protocol.md`, which grew from 87 KB at `d0ea2076` to 118 KB at `010bce74`. A design review found that a reader could not tell
wire rules from local choices, that the glossary had over 60 rows, and that `floor`, `mark`, `share`, `seal` and `doubt` each had several meanings. `docs/limits.md` repeated the known issues and quoted five commits.

| option | |
|---|---|
| cut the page in three, and keep its sentences | The words were the larger obstacle |
| rename the code to the field's words too | Not reached: it touches nearly every file. [A table](the-move.md#the-words-of-older-pages) joins the two vocabularies |
| **write anew, sorted by whether another implementation must agree** | Chosen |

- Words that the tools print stay: `debit`, `copies`, `probation`, `seal`. So do `run` and `train`, for which the field has no word. The glossary has 25 rows.
- Byte layouts that a header already draws are linked, and not repeated.
- Corner cases went, unchanged, to the end of the journal page of their decision. Nobody keeps those up to date.
- The old [limits](../runs/earlier-results/limits.md) are kept for their figures, and so is [the changelog of 0.1.0](../runs/release-0.1.0.txt).
- The install guide (31 KB) and the drill (16 KB) had become the place for every reference. They are now nine pages, each for one job.

**What the old page had wrong,** by the code: a testimony may have 80 KiB and not 25, and a proof 64 KiB and not 32. Offers and canvasses were missing from the table of sizes, which so held them to 640 bytes.

**Missed.** The protocol's aim was 30 KB, and it has 37. It is not enough to write a second router from: flag bits and the purposes of some derived keys are only in the code.
