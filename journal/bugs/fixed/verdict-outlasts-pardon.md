# verdict-outlasts-pardon: a pardon did not end a probation whose author was down and lost its disk

**State:** fixed.

**How it showed.** A tester suspected it from the code. In the simulator the author of `unstable:a:b` was down when b was pardoned, and the verdict still stood 37 s later.

**Cause.** A pardon cancels the probations that a router has at that moment. One with an empty disk is sent the pardon first, and works out the probation from its own declaration afterwards.

**Fix.** Such a router is sent every old pardon, so it must not simply forgive once more. A declaration of its own for which it has no probation gets none, if it is no later than a pardon and carries the certificate of the key that this killed.

**Test.** `AnAuthorThatIsDownDuringAPardonAndLosesItsDisk.*`, in `tests/hostile/forgetting_test.cc`, failed before. `AnAuthorThatLosesItsDiskLongAfterAPardon.*` guards against overdoing it.
The first test's scenario was replaced, as it did not show this bug: its attacker outlived the pardon, withheld the old verdict from its author, and earned a new one.

**Cost.** None. A verdict that was signed after the pardon was, but before it was handed in, still keeps its probation in this case.

**Second reader.** A tester showed the bug on seven processes: with an empty disk the verdict still stood 40 s after the pardon. With the fix it was lifted as soon as its slot had rested, just as with the disk kept.
The old scenario does earn a new verdict 28 s after the restart, with or without the fix, so it was wrong; the new one asserts the same, but for `unstable` and not for `lossy`.
