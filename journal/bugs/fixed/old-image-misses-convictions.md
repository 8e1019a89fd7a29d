# old-image-misses-convictions: a router with an old operator.pub refused a conviction, and sealed on with no alarm

**State:** fixed.

**How it showed.** A tester brought an edge back from an image that was older than a rotation. It refused a conviction whose certificates the new key had signed, called itself `running`, and sealed other sets than its neighbour.

**Cause.** A neighbour's ledger gave a history even if records of it were refused, and the alarm was only for routers that knew of a rotation. Each refusal also counted as a forgery, so that over 200 closed the link in every session.

**Fix.** [A link on which a verdict was refused carries no records](../../decisions/up-to-date.md#refused-records). A router that hears too little over the others is `catching_up`, through restarts, and an alarm says what to do. Refusals while two ledgers are compared no longer close the link. Routers that have run on through a rotation are in [stale-site-seals](../open/stale-site-seals.md).

**Test.** `AnOldOperatorsKey.*`, `ARouterThatRefusesARecord.*` and `ARouterThatRefusesHundredsOfRecords.*` were built against the libraries of a01601c2, and fail there. `ALiarThatForgesTheOperatorsSignature.*` guards against overdoing it.

**Cost.** A liar can keep a rebooted router from sealing, if that has no way round it to most of its partition. A router that starts beside one waits 3 s.

**Second reader.** Unchanged, the tester's script breaks before its check: its bare `tally key rotate` names no router, and now exits with 2. With four routers' sockets in `TALLY_SOCKET` and no other change, the rotation goes through and the script holds. That is as strict: the folder is the latest, so the list is the same, and the image is still older than the rotation.

Another gave the old image a leaf, and found two more ways to such a seal: [old-image-sees-a-small-mesh](old-image-sees-a-small-mesh.md) and [leaf-behind-an-old-image](leaf-behind-an-old-image.md). The edited test in `test_own_keys.py` is stricter than before.

**Second reader.** `give_old_key` in `up_to_date_test.cc` also erases the store's copy of `operator.pub`. That is as strict: otherwise the router would run with the latest key, and be no old image. No assertion changed. This was read, and not run.
