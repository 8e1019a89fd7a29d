# step-loses-packets: the mesh's step to its hosts' time loses traffic

**State:** fixed.

**How it showed.** The suite found it, once [the step](../../decisions/knowing-the-time.md) was built. `unstable-by-its-own-step` lost most of a second's packets 14 s after its last fault, on nearly every seed. 0.2.0 never stepped, and kept the wrong time.

**Cause.** One clock dated both records and packets. So a step had to end every session, and void the packets that were on their way.

**Fix.** Packets have [a time of their own](../../decisions/packet-time.md), which a step of the whole mesh leaves alone. A first fix had slewed errors of up to 45 s away, for up to two and a half hours. That rule is deleted.

**Tests.** `AMeshThatStepsToItsHostsTime.*` steps by 4 s both ways, an hour and 28 years. The tests of `HostsWhoseTimeServersDiffer` have their errors of 10 to 30 s back.

**Cost.** In a mesh that has stepped: eight bytes a second on each link, and a few in each advertisement. A router that comes with an empty disk shakes hands twice.

A second reader checked the tests that this fix edited. `SealsNothingIfThatIsBehindEither` now empties most disks, so `SealsNothingIfThatIsALittleBehind…` has the case in which they are kept. The others are as strict as before.
