# pace-outlasts-a-policer: a certified link stayed slow long after its wire had healed

**State:** fixed.

**How it showed.** Found by a second reader of [the pace](../../decisions/pace.md), on real routers. A link that is certified for 100 Mbit/s carried 29, and was policed to 5 for 8 s. After the policer had gone, the stream went on losing for 16 s, most of that time over four fifths. Before certified links were paced, that ended at once.

**Cause.** Behind a policer the pace rests for up to 30 s, and then creeps upward, so that its probes do not make the wire `lossy`. A certified link gains nothing by that, as its overflow is held against it anyway. And its pace rose only while packets waited, so it outlasted the fault by two minutes at least.

**Fix.** On a certified link the pace neither rests nor creeps, and rises in every round that shows no queue, until it reaches the certificate and ends.

**Test.** `ACertifiedWire.CarriesEverythingSoonAfterAPolicerHasGone` and `Pace.RisesOnACalmCertifiedWireThoughNothingWaitsForIt`. On real routers, after policers of 8 and 20 s and shapers of 1.2 and 15 s, loss ended within 1.3 s.

**Cost.** The probes make a policed wire itself `lossy`, as it was before such links were paced. A link that is certified for too much must find its rate anew after each lull.
