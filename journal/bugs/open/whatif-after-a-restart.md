# whatif-after-a-restart

**State:** not reached.
**Known issue:** For half a second after an ingress starts, `tally whatif` finds room for any drain, with status 0. Its figures are too low for 3 s more.

**How it showed.** A tester restarted an ingress under 12.5 Mbit/s, and asked about a drain for which there was no room.

**Cause.** `Router::traffic` gives each bucket's rate, which is 0 until steering has measured it, and does not say for how long it has measured.

**To try.** Send that time too, and exit with 3 while it is short.

**Test.** [Its script](../../../tests/finds/cables/whatif-after-a-restart) is expected to fail.
