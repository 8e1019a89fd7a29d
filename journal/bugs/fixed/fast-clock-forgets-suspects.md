# fast-clock-forgets-suspects: an ingress that booted ahead sent its traffic back to a suspect

**State:** fixed.

**How it showed.** A tester rebooted an ingress an hour ahead, after it had left a route that delayed packets. Its neighbours stepped its clock at once, but the traffic went back, and stayed.

**Cause.** `HarmBook` aged suspicions and doubts by the boot's clock, once, and its next write erased them.

**Fix.** They stay on the disk as they are until [the time is known](../../decisions/knowing-the-time.md), and each step until then ages them again.

**Test.** `AVictimWhoseIngressRestarts.DoesNotGoBackToItsAttackerWhateverTheClockAtBoot`. It fails with the fix switched off.

**Cost.** Until the time is known, the book holds those entries twice.
