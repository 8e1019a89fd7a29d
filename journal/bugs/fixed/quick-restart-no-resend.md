# quick-restart-no-resend: a quick restart lost what the link held

**State:** fixed.

**How it showed.** A tester stopped a transit router and started it at once. A stream of 90 packets a second lost 3 to 6.

**Cause.** The new session ended the old one before that was found silent, and `Session::abandon` gave its frames up without a notice.

**Fix.** Every end of a session sends the notices. See [one rule for every change of way](../../decisions/handover.md).

**Test.** `ALinkThatIsDownBeforeItIsSilent.CostsNoPacket`, and `test_random_changes.py` on real routers.

**Cost.** None.
