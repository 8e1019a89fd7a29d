# half-reload: a reload that was refused was in force all the same

**State:** fixed.

**How it showed.** The kernel refused one of the new routes. The reload failed, but `observe_only` had come on, and the routes added before
stayed for good.

**Cause.** The configuration was applied before the routes, and those were noted only once all had been added.

**Fix.** A reload checks everything first, then changes the routes, and takes them back if one fails. Only then is the rest applied. Reloads
run one at a time.

**Test.** `tests/e2e/test_reloads.py -k is_refused`, the case that first showed the bug. It fails without the fix. It now looks at the
routes straight after the refusal.

**Cost.** A new certificate takes effect after the routes are in the kernel, not before.

**Second reader.** Sent reloads of good and bad files by signal and by the socket at once, while the device went down and up, and stopped
the router amid them. The routes ended as the last file said, and no sanitizer found anything.
