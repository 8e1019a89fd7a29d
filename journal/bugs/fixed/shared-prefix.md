# shared-prefix: a second owner of a prefix made it a black hole

**State:** fixed.

**How it showed.** Found by a tester. A host reached its own prefix by its default route. Once another router had that prefix too, no ping got there.

**Cause.** Without `routes`, `tally keygen` routed all the others' prefixes into the mesh, also those that the router shares.

**Fix.** It leaves those out.

**Test.** `KeygenTest.RoutesNoPrefixIntoTheMeshAtARouterThatSharesIt`.

**Cost.** None. Run `tally keygen` again, and reload.

**Second reader.** A tester ran the first case again on real routers, and every ping came back. By reading, prefixes are compared in one spelling.
