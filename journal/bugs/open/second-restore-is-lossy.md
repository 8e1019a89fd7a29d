# second-restore-is-lossy: a second restore within minutes gets a sound segment called `lossy`

**State:** tried and failed.
**Known issue:** If an end of a segment is resumed from a snapshot twice within about 6 minutes, and nothing tells it so, that segment can be called `lossy`. Nobody is blamed.

**How it showed.** The second reader of [snapshot-is-lossy](snapshot-is-lossy.md) called it not beyond a fix. It went into the limits with that page all the same, and had no test.
In a row of three, an end was put back by 0.4 to 6 s, three times. A minute apart, 5 of 8 cases gave `lossy`: one at the second restore and four at the third. 140 s apart, none did.

**Cause.** To write off the intervals of a stall takes the whole of a segment's ration for outages. The next time, what the end has forgotten is debited.

**Tried.** [With the ration spent, such intervals are one strike](second-restore-is-lossy.patch). None of the 16 cases is then `lossy`, though the failed links still become `unstable`.
But a dropper that resets its link whenever an end truly pauses for 250 ms leaves the same summaries. It could then destroy those intervals' packets at every such pause that comes after its strikes have faded, where today it can once in 6 to 10 minutes. That weakens promise 2, so it was not kept. The attack was reasoned, and not played.

**Test.** `ARouterThatIsResumedFromASnapshot.GetsNoSoundSegmentCalledLossyTheSecondTimeEither` is expected to fail.
