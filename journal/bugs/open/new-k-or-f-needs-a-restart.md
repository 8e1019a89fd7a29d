# new-k-or-f-needs-a-restart: a reload refuses a certificate with another `k` or `f`

**State:** not reached.
**Known issue:** A reload refuses a certificate with another `k` or `max_compromised`, and says so. Drain each router, and restart it.

**How it showed.** A second reader saw that the sample file promised a reload for any new certificate, and the manual did not. On real routers the reload is refused.

**Cause.** Segments and the judging of the ledger are set up from both at a start. A new key or a first prefix needs a restart too, but those change `key` and `tun`, for which the sample file always asked for one.

**Fix.** None yet.

**Test.** `test_a_reload_applies_a_certificate_with_a_new_k` in `test_reloads.py` is expected to fail.
