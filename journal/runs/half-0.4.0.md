# A mesh that is half release 0.4.0

Run by hand on f4bf300f, beside the programs of f5a8072e, as real routers in network namespaces on three cores of a busy machine.

## Traffic and a conviction

The seven routers of `tests/e2e/dropper.py`, with `k` = 1. `a` and `z` sent each other up to 1,000 packets a second for 30 s. Then `m` dropped one packet in 20, and after its conviction `a` sent for 40 s more. Each row is one run.

| of 0.4.0 | lost before the attack | until all had convicted `m` | lost afterwards | epochs that all six correct routers sealed alike |
|---|---|---|---|---|
| `a`, `q`, `r` | 0 of 52,577 | 0.4 s | 0 of 34,546 | 52 of 52 |
| `p`, `m`, `s`, `z` | 0 of 52,570 | 0.4 s | 0 of 34,531 | 52 of 52 |

No other router was blamed, no alarm was raised, and no message was rejected as malformed, of another version or badly signed.
The evidence from `a` and from `z` was valid for both releases' `tally-verify`. Both releases' `tally explain` named the victim, with status 0.

## Copies of counts

An earlier build of the same code for copies. Two routers, one of each release, were each other's only holder, and had each counted about 143,000 packets.

| step | packets that it had afterwards |
|---|---|
| each lost its disk in turn | all |
| each changed to the other release, on its own disk | all |
| each lost its disk again | all |
