# back-while-copies-are-lost: a starving victim went back to a dropper that was still dropping its copies

**State:** fixed.

**Who found it.** An end-to-end test, `test_in_a_congested_mesh_only_the_victim_is_called_hurt`. It was weakened to pass, and has its old form again.

**How it showed.** In a congested mesh, a dropper of 2% that blames its wire was left within a second. Its victim then lost half of its packets on the detour, and went back 13 s later, by another of the dropper's links.
All that time the ingress was tracing lost test copies to the same routers, several times a second.

**Cause.** A suspect's pause of 12 s ran from the last harm to a customer. Harm to copies counted for nothing until it had led to a verdict, which takes 18 s here.

**Fix.** Trouble that a trace places near a suspect keeps starving traffic off it for 12 s more, as a verdict of `lossy` does. It raises no level and lengthens no later pause. Traffic that loses 90% still goes back.
[An earlier try](../../decisions/suspicion.md), `R3`, had no such exception.

| of 200 seeds | harm for over 3 s |
|---|---|
| 81ef34d0 | 20 |
| before the fix | 30 |
| with it | 1 |

On that one, seed 44, the primary route itself came to cross the dropper again. It was not traced further, and looks like [between-two-attackers](../open/between-two-attackers.md).

**Test.** The test above, which a second reader found the same as at 81ef34d0, and `Steering.TrafficThatStarvesKeepsOffASuspectThatStillHarmsCopiesUnlessItsOwnWayHardlyDelivers`.

**Cost.** Beside a wire that is truly bad, traffic on a full detour waits for as long as copies are lost there. It used to try the wire in the seconds before its verdict.

**Second reader.** The commit makes [starving-streams](../open/starving-streams.md) more frequent. In `fuzz-62` a stream is out for 6 s on 12 seeds of 400, against 1 with 2e3519c3, and 3 with only this commit undone.
The cause is its other rule, which [keeps traffic off what its own ingress has seen to be lossy](back-to-the-excluded.md). Without that rule 11 of those 12 seeds hold, and 3 of the 400 fail. But `fuzz-85` then starves a stream on seed 4.
Without the rule above, 11 of the 12 still fail.
