# fast-clock-ignores-avoid: an ingress that booted ahead sent traffic through an avoided router for up to a second

**State:** fixed.

**How it showed.** A tester rebooted an ingress an hour ahead. About 750 packets crossed the avoided router.

**Cause.** What is avoided was worked out by the boot's clock, and again only at the next review.

**Fix.** It is worked out again in the poll in which the clock is stepped.

**Test.** `AnOrderToAvoid.IsObeyedFromTheFirstPacketByAnIngressThatBootsAnHourAhead`.

**Cost.** None.

**Second reader.** The test fails if the poll does not follow the step. The tester's script holds on real routers.
