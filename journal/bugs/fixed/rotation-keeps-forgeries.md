# rotation-keeps-forgeries: what a thief had signed outlasted the rotation

**State:** fixed.

**Found by.** A tester, from the guide's own caveat.

**How it showed.** With a stolen key, a thief pardoned a convict, and certified a key with which it confessed in a sound router's name. After a rotation and a restart, routers still held both.

**Cause.** A router keeps what its ledger took while the key was good, as the list may have gaps. Nothing could tell it that a gap was meant.

**Fix.** `tally key rotate` [asks `f` + 1 routers](../../decisions/operators-folder.md#a-rotation) for all that they hold of the operator's. If the folder has not signed some of it, the command lists that and changes nothing, until the operator adopts or disowns it. `operator.pub` lists what is disowned. From its reload on a router takes none of that, and raises an alarm if it holds some. At its next start it erases each record with such a signature, and catches up as from an old disk.

**Test.** `test_what_a_thief_has_signed_ends_when_it_is_disowned` in `test_rotation.py`. With the programs of a01601c2 and their plain `rotate`, the forged pardon and conviction stay.

**Cost.** Each router must be restarted once after a theft: too much rests on a map that never loses a certificate, and a ledger that never loses a pardon.

**Second reader.** The guide's steps, with restarts in turn, undid a forged pardon, retirement, ruling and higher `f`. A conviction came back also with the convict off, and after all had restarted under the forged pardon. But a router that was off [then stopped all sealing](disowning-waits-for-all.md).
