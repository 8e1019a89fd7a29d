# two-keygens-share-an-id: two runs of `keygen` at once gave two routers one id

**State:** fixed.

**Found by.** A tester.

**How it showed.** One run waited for its passphrase while another added a router. Both succeeded, and one of the new routers got no packet.

**Cause.** A command read the folder at its start and wrote later, with no lock. Nothing checked that ids differ.

**Fix.** [One lock and one commit](../../decisions/operators-folder.md). `keygen` reads the mesh file once it has the lock, and refuses a folder in which two routers have one id.

**Test.** `test_two_at_once_do_what_one_after_the_other_does` in `test_folder_commits.py`. It fails with the programs of a01601c2. Also `RefusesTwoRoutersWithOneId` in `key_folder_test.cc`.

**Cost.** A command that waits at its prompt holds up the others. They say so, and give up after two minutes.
