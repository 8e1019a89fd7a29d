# seal-accuses: a seal held an accusation that nobody had made

**State:** fixed.

**How it showed.** A second reader saw that one faulty judge, by complaining of two correct routers, put `accused:x:*:y` into the hash that every router seals. By complaining of an author it got the very seal of a set without that author's verdicts.

**Cause.** A [deferred](../open/late-author.md) pair of ends had a made-up accusation in its place, so that whatever a true one replaces was left out too. A deferred author had nothing in its place.

**Fix.** What such an accusation would replace is left out directly. The hash covers a line for each deferred source, which is no verdict's id, and the digest begins with `partial-`.

**Test.** `ASealThatLeavesASourceOut.*` failed before, and `ASealThatLeavesOutTwoEnds.*` guards what the stand-in was for. `model/deferral.pml` already demands that routers leave out the same sources.
Two checks took the old digest for right, and now demand the marked one: `ASourceThatOneRouterComplainsOf.*`, and the audit's `a_seal_commits_to_the_excluded_set`.

**Cost.** Routers from before and after this change seal different digests while a source is deferred.

**Second reader.** A tester read the two changed checks. `ASourceThatOneRouterComplainsOf.*` is stricter, as it now demands the exact digest of every epoch. The audit's check is stricter on digests, but now accepts any seal whose event names a deferred source, where it used to object if that hid a verdict; no other check of the audit asks whether the source deserved it.
