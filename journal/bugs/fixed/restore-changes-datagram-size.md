# restore-changes-datagram-size: after a restore, `tally keygen` changed the size of datagrams by itself

**State:** fixed.

**How it showed.** Found by a tester. A router with an IPv6 address joined a mesh, which stayed at 1,472 bytes. The operator's folder then came back from a backup, as the guide says.
`tally keygen` wrote 1,452 for all, and the first router that was restarted lost its links.

**Cause.** The size is carried over from the last `tallyd.yaml` that was written. That was thrown out whole, since the certificate that had been copied beside it had a link that it lacked.

**Fix.** Only its settings are read for that.

**Test.** `test_restored_folder.py` fails without the fix.

**Cost.** None. A size that was changed after the backup must be in the mesh file, and the guide now has `tallyd.yaml` copied back too.

**Second reader.** A tester ran the first case again on real processes. All four routers stayed at 1,472 bytes, and the links stayed up.
