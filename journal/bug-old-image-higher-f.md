# old-image-higher-f: a router from an image of before `f` was lowered sealed other sets for good

**State:** fixed.

**How it showed.** A tester lowered `f`, had a router convicted, and restored another from an older image. It lacked the conviction, and all 37 of its epochs were in dispute.

**Cause.** It [followed](bug-old-image-cut-off.md) and advertised its later certificate, but kept the old one's `f`, which no other router could see.

**Fix.** It takes the later certificate's `f` too.

**Test.** `ARouterFromAnImageOfBeforeFWasLowered.*` failed before.

**Cost.** None.
