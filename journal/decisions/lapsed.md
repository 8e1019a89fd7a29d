# A conviction that falls is `lapsed`, and who cannot tell says so

## The problem

Three bugs gave wrong answers without a word. Each has a remainder that no rule can close, as its page shows.

| bug | what happened |
|---|---|
| [stale-pardon](../bugs/open/stale-pardon.md) | A witness's pardon that was signed without knowing of a conviction readmitted the convict |
| [raised-f-lifts](../bugs/open/raised-f-lifts.md) | So did a higher `f` |
| [dead-keys-convict](../bugs/open/dead-keys-convict.md) | A router with an empty disk convicted a correct one on the word of dead keys. And `tally-verify` went by the order in which two pardons had reached a router, which a liar can choose |

## Lapsed

A router notes each conviction by witnesses on its disk, while it still stands. *Lapsed* is then: noted, no longer convicted, and not named by the operator.

| option | why it lost, or won (all argued) |
|---|---|
| A flooded quarantine, with pardons that become final once every router has answered | One router is always away, so no pardon would become final. Dead keys could exclude correct routers everywhere until then. Not built |
| Write "lapsed" when the conviction falls | A crash between the pardon's write and that one loses it. And a router that starts with a higher `f` never sees the fall |
| Work it out from the void findings in the ledger, with nothing new on the disk | A ledger also takes void findings while the pardon's epoch is open, and floods them. A dead key could have a correct router avoided everywhere |
| **A note while it stands** | One small write for each conviction. It is ahead of any pardon on the disk, so no crash loses it |

Three details came from thinking through the order of events, and each has a test:

- A finding and a pardon can be confirmed in one commit, so that the conviction is never in force. Findings that are ahead of a pardon are noted before it is written.
- A lifting must not cover the router's next conviction under the same key. The note holds the number of liftings that were known when it was made, and ends when there are more. No clock is read.
  The price: a router that gets a lifting before the conviction, as an empty disk does, needs it said again. That was [a bug](../bugs/fixed/lifted-conviction-lapses.md), and dates now count too.
- With a witness to spare, the conviction is drawn anew one write after it falls. That raises no alarm.

A note names its mesh, so a run with another mesh's files shows no lapse. A store of the first release gets its notes at the first start.
If that start also has a higher `f`, the conviction falls unnoted, and only `tally keygen`'s refusal stands in the way. That is [mended](../bugs/fixed/torn-lapse.md).

`TallymeshConvictionLapsed` goes by one router's word, unlike the other alerts on verdicts, since two routers behind a cut may be the only ones that know. So it names nobody.

## "Cannot tell"

If the keys of a convict and of a witness are both dead, the file is sound only if the conviction came before the witness's pardon. Nobody signs that order.
The first plan was a new field in the convict's pardon, `ends_conviction`. But a flag does not say which key was convicted, and `upheld` already means "this key was rightly convicted".
So a convict's pardon upholds the convict itself. That needs no new field and no new rule in a router, and an old folder is mended by a pardon that kills no key.

Gone: the numbers in `.pardons`, `during_life_of`, and the sorting of pardons by date in two places.
Old files verify as they did, but for that one case. There they were valid or invalid by the order, and are now "cannot tell", with exit status 3.

## The wait

A router that is not whole holds back new findings until enough neighbours have sent their ledgers, or others vouch for the finding: [the manual](../../docs/reference/policy.md#other-waits) has the rule.
Waiting for neighbours alone would keep every conviction from a router with two links, of which one is down for good. With vouchers it convicts within 2 s (`ConvictsWithinSeconds…`).

- A waiting router would also have held the finding back from the routers beyond it, which would then seal without it. So it stores and passes on the accusations, from which they draw it themselves.
- One neighbour's ledger gives a store a history, and then a restart finds it whole. So the wait has a note of its own on the disk.
  At first every router wrote that note at its first neighbour's ledger. No finding waited for it, but the extra write sent each simulated run down another path:
  `named_s` of colluding-rewrite went from 5.45, 3.14 and 2.31 s to 2.12, 7.04 and 8.14 s. The note is now written only once there is a history.

In a healthy mesh whose routers all began with empty disks, the wait now costs nothing. `named_s` in the simulator, without it and with it:

| scenario | seeds | without | with |
|---|---|---|---|
| first-drop | 1 | 0.085 | 0.085 |
| colluding-rewrite | 2, 3 | 2.1, 7.12 | 2.1, 7.12 |
| siege | 1, 2 | 0.52, 1.27 | 0.52, 1.27 |
| picky | 1 | 0.63 | 0.63 |

Only the wait differs between those two builds. The random streams changed after the three runs in the list above, so the two sets cannot be compared.

The wait does cost a small mesh. Of seven routers with `f` = 2, one with an empty disk and three neighbours, of which the convict is off, finds two vouchers where it needs three, and waits for `tally resume` (`test_lapsed.py -k resumed`).
Counting neighbours and vouchers together would end that wait, but then `f` + 2 keys would be enough to fool it. Not built.

## Edited tests

| test | demanded before | demands now | why it is as strict |
|---|---|---|---|
| `test_pardons.py -k whichever_was_signed_first`, `-k missed_both` | Valid or not by the order of handing over. One case was an expected failure | The same five cases: status 0 if the convict's pardon names the conviction, and exactly 3 if not | No void file passes, and the status is exact where any failure would do. The expected failure passes. A sound file now needs the operator's word, as the design demands |
| `test_pardons.py -k earlier_version` | Valid, by the pardons' dates | Status 3, and 0 once a pardon upholds it | The dates were a guess. The file is still never called invalid |
| `test_segments.py -k pardoned_convict` | Valid if the witness's pardon was dated later, and invalid if earlier | Valid at either date if the convict's pardon names it | The unnamed cases are in `test_cannot_tell.py`, at both dates and in both orders |
| `test_pardons.py -k f_is_raised`, `test_old_images.py` | | `tally keygen` is given `--no-convictions` | No assertion changed |
| `test_pardon_reach.py -k brought_back` | The commands in the error bring the conviction back: a second new key for the witness, and its pardon | The same of the one command that the error now gives, and a warning of the lapse | The same end state, and one more assertion |
| `…ByOneThatIsCutOffFromThePardon` | An expected failure | It passes | Only the mark is gone. The remainder has a new expected failure |
| `record_test.cc`, `blame_once_s3_returns_with` | | It builds the same finding with `frame_up.h` | No assertion, time or seed changed |

## A second reader

Compared the table with the diffs. It lacks only `lapsed_test.cc`, a new test whose helper moved to `frame_up.h`, and one assertion that was added to `test_lapsed.py`. Every row is as strict as it says:
the one refusal that left `test_segments.py` is in `test_cannot_tell.py`, no case that failed before now gives status 0 without a pardon that names the convict, and stale-pardon and raised-f-lifts are still expected failures.

On seven real processes, a lapse was shown after a witness's pardon and after a higher `f`, at a router that was down meanwhile too. It outlasted a reboot of all hosts, and ended when a lower `f` brought the conviction back.
A router with an empty disk and too few vouchers waited, through a `kill -9` too, and went on when the convict was pardoned. No fault was found.

By reading, and not run: the note of the wait is queued just after the write that gives a store its history, and so can be one commit behind the mark. A process that is killed between those two commits starts as whole, and does not wait.

A later edit, read by another reader: `alerts_test.yaml` gained a router that exports `tallymesh_lapsed` as 0. No expectation changed, and the case is stricter, as the alert must now stay silent for that series and leave it out of its count.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `pardons.md`, "Other routers' convictions":**

In the second row, a convict links others but is not counted. If you ask `f` routers or fewer, routers that only the operator's folder knows count too.
The folder's certificates will do for the pardoned router and those behind it, if they fit the routers' map.

A router may poll a large mesh three times in a row, and then once in as many seconds as half the mesh has routers. The tool waits for that, and says so; another router need not wait.

**From `pardons.md`, "A conviction has lapsed":**

The first two commands revoke no key. Add `:GENERATION` to `--uphold` if the router has had several; `explain` gives the figure. With the operator's key offline, sign with
`tally keygen --uphold NAME` or `--lift NAME`, and hand that over with `tally pardon --file`. Beside `--file`, `--lift` signs nothing, so that conviction lapses.
