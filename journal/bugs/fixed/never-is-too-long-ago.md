# never-is-too-long-ago: two places that an unset time upset

**State:** fixed.

**How it showed.** A second reader of [never](../../decisions/never.md) found both, and no release had them. The first showed in a build that logged each subtraction that met an unset time, and the second by reading.

**Cause.**

1. An egress multiplied the time since it had last measured an ingress by the clocks' slew. For the first run that is 200 years, and the product overflowed. It happened to wrap to a harmless value.
2. Until the TUN device was first found empty, its oldest packet and the last policy rule were both of "never". That counted as a rule in force, so those packets could be dropped while routes changed.

**Fix.** The drift is found by one division, with the same results. A rule counts only if it outlasted the time after which all packets came.

**Test.** A `static_assert` beside `drift_in`, and `NextHopLog.DoubtsNoFirstPacketOnAHostThatNeverHadARule`, which fails without the fix.

**Cost.** None.
