# case-names-the-new-circuit

**State:** not reached.
**Known issue:** When a faulty circuit is replaced or removed, its lost probes are shown and signed under the id and address of the circuit that takes its place.

**How it showed.** A tester moved a link from a circuit that dropped 5% to a sound one. The alarm and the export named the new circuit, and `tally-verify` called that case valid.

**Cause.** A circuit is known by its index: in `add_round`, `check_probes`, `ProbeDesk::windows_` and `LinkProbes::records_`. The last round's id and address are printed for all.

**To try.** Put the destination and `circuit_id` into all four keys, and have the checker refuse a file that mixes them.

**Test.** [Its script](../../../tests/finds/probes/case-names-the-new-circuit) is expected to fail.
