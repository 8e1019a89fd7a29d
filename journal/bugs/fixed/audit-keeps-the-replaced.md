# audit-keeps-the-replaced: the audit did not know that blame replaces `lossy`

**State:** fixed.

**How it showed.** Finding 25 of [the promise audit](../../runs/promise-audit.md). Two routers went from `lossy:a5` straight to its conviction, and the audit took their right seals for wrong ones.

**Cause.** The check was wrong. No event ends a verdict that blame replaces, and `in_force` knew that only of accusations and `congested`.

**Fix.** The check on seals now also drops what is `lossy` or `unstable` if one of its routers is convicted, or a shorter part of it is accused, as the protocol says. This edits a check.

**Test.** `test_promise_audit.py -k "replaced_it or replaces_what"`. Four cases fail without the change. The other three plant a seal that leaves out a verdict which nothing replaces, and are caught.

**Cost.** None.

**Second reader.** A tester compared the rule with the routers' own, and found that it excuses nothing that they keep in a seal. If anything it is too strict: a digest also leaves out a verdict for which an equal or graver one on a part of the same routers stands in, such as `lossy:a:b:c` beside `lossy:a:b`, and the audit would call that a clash. That was read, and not seen in a run.
