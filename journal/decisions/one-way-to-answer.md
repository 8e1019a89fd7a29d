# One way to answer

**The problem.** Testers found 14 answers that were wrong, with status 0, while routers were dead, cut off, catching up or convicted.
Each command had its own checks for those, and each lacked a different one.

**The decision.** A command that reads gets a `Question` (`src/cli/question.h`), and no other way to the routers. It states what it needs, and turns what was heard into a reply.
`Coverage` (`src/cli/incident/coverage.h`) knows who was missing. It gives the caveats, their keys in the JSON and the exit status, to the page too.
A test of the architecture keeps the commands from naming a target, printing JSON or setting a status.

| choice | instead of | why |
|---|---|---|
| signers speak for the mesh's verdicts, and a silent router is only named | status 3 whenever one is silent | a large mesh always has a router down, and the verdicts are true all the same |
| what only each router knows needs all that were named | a warning with status 0 | scripts do not read warnings |
| a router is cut off if it says that it reaches under half of the mesh | comparing what routers claim to reach | two boasters could then set a correct router aside |
| a cut-off router is still heard, and signs for its own verdicts | counting it as silent | a conviction made inside a partition would be hidden from the NOC |
| an answer from under half of the mesh may be behind | f + 1 signers are enough anywhere | a site of f + 1 said "Nothing is excluded" with status 0 |

**What is left.** The two halves of an even split both answer. A site learns that it is cut off only when its links time out.
A convict that is asked alone about itself can keep its conviction to itself.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `answers.md`, "What an answer lacks":**

| the question | is complete if |
|---|---|
| `explain`, `agree`, `watch`, `evidence export`, the page, and `show exclusions`, `congested`, `links` and `orders` | most of the mesh [stands behind it](../../docs/operate/incident.md#who-holds-an-answer). Routers that are silent or catching up are named, and harm to traffic that enters there is missing |
| `show status`, `neighbors`, `drops` and `protected` | every router that you name answers. From a NOC without `--router` that is every router of the mesh, also one that its mesh file lacks |
| [`diff`](../../docs/install/mesh-file.md#which-routers-are-behind) | every router of the mesh file answers, or the one of `--router` |
| [`whatif`](../../docs/operate/maintenance.md#what-if) | every router that you name answers, every edge is among them, and most of the mesh stands behind the map |
| `show routes`, `path` | they have caught up, too |
| [`trace`](../../docs/operate/troubleshooting.md#a-flows-path) | the ingress and every router on the path answer, and have caught up |
| [`evidence export` of probes](../../docs/operate/troubleshooting.md#the-case) | either end of the link gives rounds. To say that there are none takes both |
| `show segments` | they have caught up, and most of the mesh stands behind the verdicts |
| `explain --customer` | every router that you name answers, likewise. To say that nothing was sent takes every router of the mesh, with counts for all of that time |

A router lists at most 256 segments and 256 protections. An answer from which it has left some out is not complete.

A convict's word is left out, and `show status` gives only the state `convicted`, or `revoked` if it is pardoned and still runs with its old key. If no other router that you ask holds its conviction, you get its word on what only it knows, with status 3 if it admits its conviction.
