# rotation-spoils-probe-cases: after a rotation from a lost folder, cases of probes were invalid

**State:** fixed.

**Found by.** A tester.

**How it showed.** A link was probed, and later its cost changed. After the rotation the exported case was invalid, and a new export found no probes. `tally key keep` mended neither.

**Cause.** Routers did not show the certificates in their stored rounds, and `key keep` did not read a case.

**Fix.** `rotate` and `keep` ask for those too. The router reads the first record of each file of rounds, off its loop. `keep` and `--keep` take a case. Only a link's ends hold its rounds. So a rotation that adopts certificates names the routers that it has not asked, and an export that leaves rounds out names the remedy.

**Test.** `test_a_rotation_from_a_lost_folder_keeps_the_certificates_of_stored_rounds` in `test_link_probes.py`.

**Cost.** Two short reads for each file of rounds, at a rotation.

**Tester.** Its script holds. Nothing else was tried.
