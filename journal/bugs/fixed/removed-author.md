# removed-author: the verdicts of a router that was removed never ended

**State:** fixed.

**How it showed.** Found by a tester. A router had called a link `unstable`, and was then removed as the guide says. Minutes later, and after a restart of all, every router still held that verdict, its alert still fired, and `tally explain` said that it would end by itself.

**Cause.** Only its author lifts a verdict without blame. That must stay so: to the others, an author that is gone looks like one behind a partition. Only the operator knows better, and a removal told the mesh nothing of the kind.

**Fix.** A removal now ends with the operator's signed word. `tally keygen --retire NAME` signs a pardon and makes no new key, and that voids all that the router has declared. `tally keygen` names each router that has left the mesh file, with that command,
until its key is dead. The guide has the step, and `tally explain` points to it. The neighbours' new certificates would not do as well: they are no records, so routers would not agree on the epoch, and a link may come back.

**Test.** `test_aftermath.py -k removed` and `KeygenTest.NamesARemovedRouterUntilItsKeyIsRetired`.

**Cost.** Two more commands to remove a router. Like any pardon it voids the accusations that the router is in, and must uphold the convictions that rest on it.

**Second reader.** A tester removed a real router with `--retire`, handed the pardon over twice, restarted all the others, and brought the router back with `--replace`. All agreed throughout, and it rejoined.
Its own verdict ended with the pardon. One that its neighbour had just given on the same link lasted until that slot had rested for 30 s.
