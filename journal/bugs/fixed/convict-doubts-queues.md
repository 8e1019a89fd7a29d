# convict-doubts-queues: a convicted router sent megabytes of test copies through correct queues

**State:** fixed.

**Who found it.** The acceptance scenario `long-flows`, on seed 119.

**How it showed.** `control_share` was 0.51%, against a limit of 0.5% and a usual 0.4%. The whole excess was 17 MB of test copies from one router, the convict.

**Cause.** No queue protects a convict's packets, and its own traffic is most of what overflows. Its ingress still suspected the queues that dropped its victims, and put them on trial.

**Fix.** A convicted ingress doubts no queue, and begins no such trial. It already examined no suspect.

**Test.** `AQueueThatDropsAVictim.IsNoSuspectOfAConvictedIngressWhosePacketsItNeedNotProtect`.

**Cost.** Until its pardon, a convict's own customers leave a dropper that pleads overflow only as they would leave any full link.
