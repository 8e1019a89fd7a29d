# no-way-back-to-0.1.0: the guide's way back to 0.1.0 did not work

**State:** fixed.

**Found by.** A tester.

**How it showed.** With its old state folder, 0.1.0 refused `require_ntp`, which the upgrade adds to `tallyd.yaml`.

**Cause.** The guide did not say to keep the configuration.

**Fix.** `docs/upgrading.md` says to copy `/etc/tallymesh` too, and to put both back.

**Test.** Only the guide changed, and the suite has no programs of 0.1.0, so it has no test of this.

**Cost.** None.
