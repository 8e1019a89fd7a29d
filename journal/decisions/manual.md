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

## Twenty-nine pages become fifteen

**The problem.** By 0.4.0 the manual had 29 pages and 56,700 words in one folder. A newcomer could not tell which to read first, and a rule's corner cases stood beside its main case with equal weight.

The pages now lie in `install`, `operate` and `reference`. The last has `design`, `protocol`, `policy`, `evidence`, `limits` and `results`, of which only `policy` was cut. The others were merged and cut.
[The lists of promises](../../testbed/promises/PROMISES.md) and older journal pages cite the old names.

| page | holds |
|---|---|
| [install/guide](../../docs/install/guide.md) | `operating.md` |
| [install/mesh-file](../../docs/install/mesh-file.md) | `mesh-file.md`, `circuits.md` |
| [install/hosts](../../docs/install/hosts.md) | `hosts.md`, `edge.md`, `containers.md` |
| [install/keys](../../docs/install/keys.md) | `keys.md` |
| [operate/monitoring](../../docs/operate/monitoring.md) | `alerts.md`, `noc.md` |
| [operate/troubleshooting](../../docs/operate/troubleshooting.md) | `customers.md`, `paths.md`, `probes.md`, `failover.md` |
| [operate/incident](../../docs/operate/incident.md) | `incident.md`, `pardons.md`, `answers.md` |
| [operate/maintenance](../../docs/operate/maintenance.md) | `planned-work.md`, `upgrading.md`, `recovery.md` |
| [operate/lab](../../docs/operate/lab.md) | `lab.md`, `scenarios.md`, `topologies.md` |

`run-records.md`, the attacks on the control plane, the simulator's prices and the lab's insides serve only those who test Tallymesh itself. They are formats that must stay current, so they went to [the test bed's page](../../testbed/README.md), and not to the journal.

### Where the details went

Each passage that lost a fact went, whole and unchanged, to the end of the page of its decision. Nobody keeps those up to date. Only what another page already says was deleted.

| from | to |
|---|---|
| `hosts.md` | [ordinary-hosts](ordinary-hosts.md#details-from-the-manual), [locked-firewall](locked-firewall.md#details-from-the-manual), [offloads](offloads.md#details-from-the-manual), [working-memory](working-memory.md#details-from-the-manual) |
| `mesh-file.md` | [ordinary-hosts](ordinary-hosts.md#details-from-the-manual), [own-routes](own-routes.md#details-from-the-manual), [prefix-owners](prefix-owners.md#details-from-the-manual), [checked-roll-outs](checked-roll-outs.md#details-from-the-manual) |
| `edge.md` | [locked-firewall](locked-firewall.md#details-from-the-manual), [queue](queue.md#details-from-the-manual), [discard-routes](discard-routes.md#details-from-the-manual), [own-routes](own-routes.md#details-from-the-manual), [routing-tables](routing-tables.md#details-from-the-manual), [unnamed-wires](unnamed-wires.md#details-from-the-manual) |
| `keys.md` | [operator-keys](operator-keys.md#details-from-the-manual), [operators-folder](operators-folder.md#details-from-the-manual) |
| `recovery.md` | [operators-folder](operators-folder.md#details-from-the-manual), [ledger](ledger.md#details-from-the-manual), [daemon](daemon.md#details-from-the-manual), [whole-stores](whole-stores.md#details-from-the-manual), [up-to-date](up-to-date.md#details-from-the-manual), [knowing-the-time](knowing-the-time.md#details-from-the-manual) |
| `planned-work.md` | [planned-work](planned-work.md#details-from-the-manual) |
| `policy.md` | [planned-work](planned-work.md#details-from-the-manual), [up-to-date](up-to-date.md#details-from-the-manual), [knowing-the-time](knowing-the-time.md#details-from-the-manual), [fast-reroute](fast-reroute.md#details-from-the-manual), [prefix-owners](prefix-owners.md#details-from-the-manual), [links](links.md#details-from-the-manual), [pace](pace.md#details-from-the-manual), [trains](trains.md#details-from-the-manual), [equal-parts](equal-parts.md#details-from-the-manual), [thin-queues](thin-queues.md#details-from-the-manual), [ranks](ranks.md#details-from-the-manual), [patient-attackers](patient-attackers.md#details-from-the-manual), [dates](dates.md#details-from-the-manual), [account](account.md#details-from-the-manual), [summary-backlogs](summary-backlogs.md#details-from-the-manual), [penalty](penalty.md#details-from-the-manual), [needless-verdicts](needless-verdicts.md#details-from-the-manual), [gaps](gaps.md#details-from-the-manual), [detection](detection.md#details-from-the-manual), [searches](searches.md#details-from-the-manual), [dark-sites](dark-sites.md#details-from-the-manual), [rails](rails.md#details-from-the-manual), [suspects](suspects.md#details-from-the-manual), [claimants](claimants.md#details-from-the-manual), [doubts](doubts.md#details-from-the-manual), [steering](steering.md#details-from-the-manual), [few-routes](few-routes.md#details-from-the-manual), [thin-links](thin-links.md#details-from-the-manual), [acquittals](acquittals.md#details-from-the-manual), [one-judge](one-judge.md#details-from-the-manual), [doing-less](doing-less.md#details-from-the-manual), [backpressure](backpressure.md#details-from-the-manual), [thin-flooding](thin-flooding.md#details-from-the-manual) |
| `incident.md` | [one-date](one-date.md#details-from-the-manual) |
| `pardons.md` | [dead-certificates](dead-certificates.md#details-from-the-manual), [lapsed](lapsed.md#details-from-the-manual) |
| `noc.md` | [noc](noc.md#details-from-the-manual), [page-operations](page-operations.md#details-from-the-manual), [page-login](page-login.md#details-from-the-manual) |
| `alerts.md` | [noc](noc.md#details-from-the-manual), [busy-or-not](busy-or-not.md#details-from-the-manual) |
| `customers.md` | [customer-counts](customer-counts.md#details-from-the-manual), [counts-that-last](counts-that-last.md#details-from-the-manual), [copies-at-neighbors](copies-at-neighbors.md#details-from-the-manual) |
| `circuits.md` | [circuits](circuits.md#details-from-the-manual) |
| `paths.md` | [link-probes](link-probes.md#details-from-the-manual) |
| `probes.md` | [link-probes](link-probes.md#details-from-the-manual) |
| `failover.md` | [handover](handover.md#details-from-the-manual), [fast-reroute](fast-reroute.md#details-from-the-manual) |
| `answers.md` | [one-way-to-answer](one-way-to-answer.md#details-from-the-manual), [signed-answers](signed-answers.md#details-from-the-manual), [most-of-the-mesh](most-of-the-mesh.md#details-from-the-manual), [one-rule-for-evidence](one-rule-for-evidence.md#details-from-the-manual), [who-was-hurt](who-was-hurt.md#details-from-the-manual) |
