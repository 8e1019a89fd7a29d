# customers-become-strangers: an egress with a policy rule took only 65,535 sources

**State:** fixed.

**How it showed.** Found by a tester. The main table led by a wire, and the customers' table into the mesh. Of 80,000 sources, 65,535 arrived.

**Cause.** The way back is looked up without the customers' device, so each source was noted as one that a wire would answer, until there was no room.

**Fix.** That of [one-customer-fills-strangers](one-customer-fills-strangers.md). Such sources are still noted, but a note stops only an answer that really leaves by a wire.

**Test.** `test_any_number_of_sources_beyond_a_wire_reach_a_customer_and_none_is_answered_there` in [test_guessed_wires.py](../../../tests/e2e/test_guessed_wires.py), which fails with the programs of a01601c2.

**Cost.** As on that page.
