# dead-circuits-checks-fill-the-last

**State:** not reached.
**Known issue:** Each dead circuit costs its link about 45 kbit/s of the capacity that is left. That matters only with very thin circuits.

**How it showed.** A tester cut 15 of 16 circuits of 1 Mbit/s. A load of 0.5 lost 46%, while the wire carried 0.34.

**Cause.** `Session::send_unnumbered` charges the checks that go on dead circuits to the link's queue.

**To try.** Charge only what goes on a circuit that is in use.

**Test.** [Its script](../../../tests/finds/cables/dead-circuits-checks-fill-the-last) is expected to fail.
