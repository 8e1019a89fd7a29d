# returning-router-raises-f: a retired router's new certificate had the old `max_compromised`

**State:** fixed.

**Found by.** A tester.

**How it showed.** `f` was lowered while the router was out of the mesh file. `keygen --replace` brought it back, the mesh followed its `f`, and a conviction lapsed.

**Cause.** `--replace` signed the old terms again.

**Fix.** It takes `k`, `f` and the mesh's size from the newest certificate of a router that is in the mesh. A router that has left gets no prefixes until `keygen` links it again.

**Test.** `GivesARouterThatHasLeftNeitherItsOldFNorItsPrefixes` in `key_folder_test.cc`. It fails with the fix switched off.

**Cost.** None.
