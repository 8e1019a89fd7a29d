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
