# confirm-forgets-the-mesh: `key confirm` took one router for the whole mesh

**State:** fixed.

**Found by.** A tester.

**How it showed.** Twelve edges had 7,000 prefixes each, and one had the new key. Asked there over 2 Mbit/s, `tally key confirm` said "Every router has the new key", with status 0.

**Cause.** The answer to `certificates` did not end in time. The failure was thrown away, and the mesh was then taken to be the routers that had been heard.

**Fix.** `Mesh::ask` is `[[nodiscard]]`, so every failure is now handled, or ignored with a reason. `ask_some` asks another router for each that fails. [One roster](../../../src/cli/incident/roster.h) says who must sign, and there is none unless a router has shown its certificates and pardons.

| question | a failure used to mean | now |
|---|---|---|
| certificates, for a confirmation | the mesh is those heard | status 3, and `not_confirmed` is `null` |
| certificates, before a pardon | those heard are out of touch; or a liar's word alone counted | status 3; or the folder's links count too |
| certificates, to know a backup | the folder is up to date | status 3, and nothing is handed over |
| pardons, before or after a pardon | there are none | status 3 |
| pardons, to prove a socket's name | no key is dead | that socket has no name, and counts as silent |
| pardons and `f`, to judge evidence | none, and the router still counted as heard | it counts as silent |
| pardons, to weigh signers | no key is dead | another router is asked, or no signer counts |
| declarations | the verdict is made up | the router counts as silent; on the map, the votes decide |
| advertisements, orders and prefixes | not proven, or cut | the same: the answer says so, or goes by the votes |
| pardons, as a NOC connects | no key is dead | [it is asked again, or counts as silent](noc-misses-a-pardon.md) |

**Not taken.** To page the answer, or to let the deadline grow with its length. Either lets a liar hold a command for minutes. So on such a line the command now fails, and says why. It works on a router's own host.

**Test.** `test_a_question_that_fails_confirms_nothing` and the next in `test_roster.py`.

**Cost.** None on a sound mesh.

**Tester.** Its script holds, and 13 of the 14 tests then in `test_roster.py` fail with the programs of 0.4.0; the other is of a sound mesh. A pardon, a rotation and `key confirm` were right with three routers of seven at 0.4.0. Without the folder [a few routers still passed for the mesh](roster-ends-at-a-hidden-certificate.md).
