# uphold-after-disowning-does-nothing: true evidence was erased with a forged certificate

**State:** fixed.

**Found by.** A tester.

**How it showed.** A convict ran with a thief's certificate for its true key. After `--disown` its conviction lapsed, and `tally pardon --uphold` brought nothing back.

**Cause.** A start erased every record that had a disowned certificate.

**Fix.** Nobody signs the certificates in evidence. So `Forgeries` keeps such evidence aside, and submits it again once the map has a true certificate for the same key. It is checked like any other. No `--uphold` is needed, and meanwhile the lapse gives the true reason.

**Test.** `test_a_conviction_comes_back_with_true_certificates_in_place_of_disowned_ones` in `test_disowning.py`.

**Cost.** The conviction stays lapsed until the router with the forged certificate has run with its own. Evidence by a thief's own keys stays on the disk, unused.
