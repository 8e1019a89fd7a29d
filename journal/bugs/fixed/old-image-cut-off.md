# old-image-cut-off: a router that came back with an older certificate was never heard again

**State:** fixed.

**How it showed.** Found by two testers. A router was restored from an image of before a change of one link's cost. It said `running`, with all links up and no alarm, but the mesh kept its last advertisement: nothing reached it, or it stayed drained, or `tally drain` did nothing.

**Cause.** Advertisements are ordered by their certificate's serial first, and a router ignored its own under a later one.

**Fix.** It fetches that certificate like any other. If the operator has signed it for the same key, and that key the advertisement, it follows it, and raises an alarm. `k` and `f` stay as they are until a restart with the right files.

**Test.** `test_a_router_that_comes_back_with_an_older_certificate_is_heard_again`, in `tests/e2e/test_old_images.py`.

**Cost.** A link that only the later certificate has stays down until the files are copied in, as its address is not in the certificate.

**Second reader.** A tester restored real routers from before a change of a cost, of the links, of `k` and of `f`. All were heard again, but in 4 restores of 8 the router closed sound links a minute later, and was `unstable`: it had ignored a second neighbour's answer about its certificate.
That is mended (0 of 12), and `ARouterWithAnOlderCertificate` fails without the mend. After `f` was lowered, the restored router held two accusations where the others held a conviction.
Another tester restored a router three more times with the mend, and no link failed.
