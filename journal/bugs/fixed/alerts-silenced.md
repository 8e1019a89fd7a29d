# alerts-silenced: two lines in one router's metrics switched off alerts for all

**State:** fixed.

**How it showed.** Found by a tester, with a real Prometheus. One router served two series that differed only in a label `severity`. Another was killed, and no alert came.

**Cause.** The rule's own `severity` made the two equal, which fails the whole rule.

**Fix.** Every rule names the labels that it keeps.

**Test.** `series that differ only in their severity silence no alert`, in `tests/data/alerts_test.yaml`.

**Cost.** Labels that an operator adds to targets no longer reach these alerts.

**Second reader.** A tester ran the first case again with a real Prometheus: its three rules stayed healthy, and the dead router's alert fired. By reading, no other rule keeps a label that it also sets.
