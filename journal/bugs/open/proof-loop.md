# proof-loop: a `tallyd` that was linked with other options once looped for ever

**State:** not reached.
**Known issue:** A `tallyd` that was linked at `-O1` with LTO looped in `without_needless`. The project's own builds have not. If the cause is undefined behaviour, another compiler could bring it out.

**How it showed.** A tester [relinked it so](../../decisions/dates-across-a-step.md), before 0.4.0.

**Cause.** Not traced. Two readings found the loop finite, and nothing undefined in it.

**To try.** Build the tests of `spent_proof.cc` with those options, and with UndefinedBehaviorSanitizer.

**Test.** None: it takes a build with other options, and has not been repeated.
