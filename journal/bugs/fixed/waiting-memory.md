# waiting-memory: traces, summaries and halves could wait in gigabytes

**State:** fixed.

**How it showed.** By reading the fixes of [control-before-data](control-before-data.md) and [swapped-halves](swapped-halves.md). A link kept
256 traces of 9 kB for each of 640 askers, and eight summaries for each of any number of segments. An egress kept 32 MiB of halves for each ingress.

**Cause.** Each line had a bound, and their sum had none.

**Fix.** A link keeps 8 MiB of traces and 8 MiB of summaries, and an egress 64 MiB of halves. No line may hold more than is left for all the others,
so the long ones give way first. An ingress may always have one half waiting.

**Test.** tests/core/turns_test.cc, and `AnEgress.KeepsNoMoreHalvesForManyIngressesThanForTwo`. Without the fix they held all that they were given:
92, 22 and 133 MB.

**Cost.** Beyond some 20,000 waiting summaries on one link, further ones are dropped, and must be repeated.

**Second reader.** To use up a link's 8 MiB a liar must name over 10,000 certified segments through it. Far fewer [hold true summaries up](starved-summaries.md) by taking their turns,
and did so before this fix, so the bound gives it nothing new. The count of 10,000 is by reading.
