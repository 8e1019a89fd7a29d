# guide-leaks-at-a-stop: an edge that was set up by the install guide sent BGP's prefixes in the clear

**State:** fixed.

**How it showed.** Found by a reader of the promises. The guide said that a stopped edge discards packets for the mesh. But its BGP prefix lay outside `routes`, and its FRR had no null route.

**Cause.** The guide left out both steps that the manual asks for.

**Fix.** Its mesh file names that prefix, and its FRR has the null route. FRR also accepts only what `routes` covers, so a prefix that is announced later cannot leak either.
A host that is set up otherwise [can still leak](../open/next-hop-falls-to-a-shorter-route.md).

**Test.** [test_guide.py](../../../tests/e2e/test_guide.py) follows the guide, adds a default route and a shorter one to the next hop, stops `tallyd`, and asks the kernel until BGP has timed out. It fails with the old guide.
The package's test there counts two more discard routes, for the new prefix.

**Cost.** BGP's prefixes must be covered in two lists.

**A second reader.** The package's count of 7 is as strict as that of 5: two routes for each of three prefixes, and one of the host's own.
