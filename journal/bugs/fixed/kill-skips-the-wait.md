# kill-skips-the-wait: a router that was killed just as it caught up no longer waited with a conviction

**State:** fixed.

**How it showed.** A tester killed a router with an empty disk as its mark appeared. It had heard one neighbour of three, which had missed a pardon. It restarted as `running`, and sealed the pardoned conviction.

**Cause.** The mark was allowed as soon as the router had a history, and any commit could then set it. The note that findings must still wait was written later.

**Fix.** The note is written before the history, and the mark is set only once both are durable. That also covers all else that a start which is not whole must renew on the disk.

**Test.** `ARouterThatMissedAConviction.*` kills the router after each write, sync and mark. It was built against the libraries of a01601c2, and fails there.

**Cost.** The mark comes one commit later. A router that is killed in between catches up again.
