# older-disk-says-a-customer-was-renamed: an older disk told of a new name that was never given

**State:** fixed.

**Found by.** A tester, on real routers.

**How it showed.** An ingress got back an older copy of its folder, and recovered all 1,200 packets. The answer said that it had none before then "of the prefixes that it then gave this name".

**Cause.** Only the first page of a naming has the names, and an older disk does not fetch that one again. Names that it lacked passed for other names.

**Fix.** A page without names is matched by its digest against the router's own: those on the disk at the start, and the present ones. If neither matches, the answer still claims less.

**Test.** `ACopy.TellsAnOlderDiskOfNoNewName`.

**Cost.** Eight bytes of memory for each customer's prefix.

**Tried by a tester.** Its script holds. [A lost file of names](lost-names-pass-for-old.md) claimed too much, which is fixed.
