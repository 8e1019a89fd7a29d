# lost-folder-keeps-a-forgery: a rotation in a folder that was made again kept a thief's certificate

**State:** fixed.

**Found by.** A tester.

**How it showed.** A thief certified one router for a part of another's prefix. The operator made a new folder from the routers' files, as the manual says. `key rotate` listed nothing and kept the forgery, and that router went on taking the packets.

**Cause.** A folder without whole notes was taken for one of release 0.1.0, and all its files for its own. That is what [restore-adopts-a-forgery](restore-adopts-a-forgery.md) left.

**Fix.** Only `--offline` takes files on trust.

**The same mistake elsewhere.** `keygen` and `--replace` noted whatever they found in such a folder as its own. So with `operator.key` put back, one run of `keygen` would have hidden the forgery. Those two exceptions are gone too.

**Test.** `test_a_folder_that_is_made_again_takes_no_certificate_for_its_own` in `test_incomplete_folder.py`, with and without the private key.

**Cost.** The first rotation of a folder of 0.1.0 needs `--adopt` or `--offline`. What an earlier release has already noted or kept stays so.

**Tester.** Its script holds. Nothing else was tried.
