# A suspect can clear itself

**The problem.** A router that was near trouble stayed a suspect for ten minutes, however innocent. Harrowgate's victims [stayed split](../bugs/open/harrowgate-after-convictions.md) beside a wide way through a convict's neighbour.
And as no evidence could bring starving traffic back, a timer had to: a bucket that lost 90% [went back to its dropper](../bugs/fixed/back-to-the-excluded.md).

**The rule.** Traffic whose way does not work sends copies along a better one, and 200 that arrive acquit the suspects there: see [the manual](../../docs/reference/policy.md#coming-back).
The rule for 90% is gone, and so is the limit that let split flows seek one way only in large meshes.

## From the prototype

| the prototype | what went wrong | the router |
|---|---|---|
| copied all customers, and counted the others' copies at an eighth | `long-flows` and `one-customer` took 0.511 and 0.514% for control, against a limit of 0.5. And 1,600 copies of others cleared a dropper that picks on one | copies only the victims, from one budget for the ingress |
| replaced the trials of doubted queues too | their victim has often stopped sending, and then nothing clears them (argued) | keeps those trials as they are |
| let a suspect's queue drop 1.25% of the copies | a dropper of 2% that pleads overflow passes once in 14 trials (calculated) | lets it drop none: once in 57 |

Random run 8100152 broke "no excuse is free" with the prototype. It holds with this, so that failure was not traced.

## What it gains and costs

| | before | after |
|---|---|---|
| the tests of the two bugs above | fail | hold |
| `control_share` of `long-flows`; of `one-customer` | 0.425%; 0.45% | 0.439%; 0.453% |
| the 38 scenarios of `expected-failures.txt`, two seeds each: the streams' loss | 34.0% | +0.3 ± 1.0, paired |
| checks that they break, on two seeds; on five | 9 | 19; 43. The record expects 16; 40 |
| `rolling-upgrade`: routers that are `congested` | 6, 7, 6 | 7, 6, 7, 7 |
| `calm-after-storm`: `settled_loss` on seed 116; on seed 106 | 0.7 to 3.9%; 0.5% | 1.1 to 1.9%; 8.1, 1.1 and 0.4% |

The later build also had cheaper searches, which changed the draws. So it does nothing for streams that starve on thin links: they lack capacity, and a trial there takes too long.
The 9 is lower than chance usually gives, and the release before had 15. A small cost in failures is not ruled out.

## Remembering failures

A router becomes a suspect when two of its links fail under the traffic within 20 s. With ten minutes in place of that (`kDetourTime` for `kRunIdle` in `Inquest::poll`), the test of [trickle-behind-resets](../bugs/open/trickle-behind-resets.md) holds on its own seed.
But the prototype still let the harm last over a minute on 2 seeds of 8, against 3. And `rolling-upgrade` ended with 8 and 7 routers `congested`, at a limit of 8: a router beside two that restart in turn looks just the same. It is not kept.

## A router that resets its link

Copies pass a router whose only harm is to reset its link when the traffic returns. So at first it got a starving stream back twice more than before.
In the mesh of tests/sim/relapse_test.cc, with a cut 2 s after each return, the stream stays away for these times:

| | seconds |
|---|---|
| before | 13, 49, 193 |
| with acquittals for any suspect | 3, 9, 13, 49, 193 |

That test failed, and was first rewritten to let two relapses use up the copies. A second reader refused that: the test was right, and a protection was lost.
So copies acquit no router that is suspected for its links' failures, and the test is back as it was. Later they were [let in after its pause](false-suspects.md).

**A cost.** The starving scenario `fuzz-53` failed on 19 of 36 seeds before this release's work on speed, on 32 with acquittals for any suspect, and on 25 with none. That is within its record. [It was traced later](false-suspects.md#fuzz-53).

## What is left

- Trials of doubted queues, of homes and of suspects are two classes. One would do if each doubt knew which customers may stand for its victim.
- An ingress forgets its victims in a restart, and any customer's copies count until the next harm.
- Where an egress has several victims of attacks, the copies of any of them count.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `policy.md`, "Coming back":**

- When 200 have arrived, and no suspect has dropped any, those suspects are *acquitted* for that egress. Traffic that loses nothing still keeps off them for 10 minutes.
- A router that is suspected for its links' failures is tried only after its [pause](../../docs/reference/policy.md#congested-links).
- If the egress has victims of an attack, only their packets are copied and count.
- A trial ends if other queues drop over 5% of the copies. One that a suspect fails puts off its trials for every egress, by 4 to 32 s.
- A failed trial doubles that number. New trouble after an acquittal, even one failed link, quadruples it.
- An ingress tries four egresses at once. It has 1,600 such copies in hand, and earns one a second and one for every 1,000 packets.
