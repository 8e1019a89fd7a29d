# trace-misses-fragments

**State:** not reached.
**Known issue:** For a UDP flow whose datagrams are larger than the mesh's MTU, `tally trace` gives the path of an unfragmented one, with status 0.

**How it showed.** A tester sent twelve flows of 1,472 bytes over three equal ways. The trace was wrong for eight.

**Cause.** `read_ipv4` hashes a fragment without its ports, and `packet_of_flow` never makes a fragment.

**To try.** For `--udp`, ask for both routes, and give the second if it differs.

**Test.** [Its script](../../../tests/finds/probes/trace-misses-fragments) is expected to fail.
