# Work that is built, and not in the product

Each has a page with its design and its runs. None has passed the whole suite.

| patch | does | lacks |
|---|---|---|
| [workers](unmerged-workers.patch) | `tallyd` runs [several workers](several-workers.md), each with its own socket, TUN queue, log and counts. Real routers with three convict a dropper. 1,000 random scenarios blamed no correct router, and four planted bugs are caught. Eight carry 28 to 34 Gbit/s | Wide links. `promise-check`, AddressSanitizer and Harrowgate have not run |
| [forward secrecy](forward-secrecy.md) | One exchange for each pair and boot, and new keys every 30 s | It added 14% of control bytes at 96 routers, in one run. [A second reader's find](../runs/second-reading-planes.md) is not mended |
