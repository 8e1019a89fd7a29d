# liar-withholds-the-pardon: evidence that a pardon has voided still convicts, if only liars are asked

**State:** impossible.
**Known issue:** If every router that `tally` asks is compromised, and the operator's folder is not at hand, they can show a pardoned router as still convicted, or use certificates from before `max_compromised` was raised.

**How it showed.** x was convicted and pardoned. A liar kept the evidence, and was the only socket asked, on a machine that had
only `operator.pub`. `tally explain` said "x is convicted".

**Cause.** Everything that the tool sees, byte for byte, is what a correct router would have sent before the pardon. That answer
must be believed, or no conviction could be shown. The same goes for a raised f.

**Tried.** Pardons and certificates are gathered from the key's folder and from every router asked. One correct router, or the
folder from `tally keygen`, is enough. Only evidence that expires would close the rest, and evidence must stay valid.
A [signed challenge](harm-on-anothers-route.md) shows who answers, and that the answer is fresh, but not that it is complete.

**Test.** The last check of `test_pardoned_evidence_convicts_no_one_if_the_folder_or_any_router_has_the_pardon`, in
`tests/e2e/test_proven_blame.py`, is expected to fail.

**Second reader.** The argument holds: nothing that is signed says that it is the latest. For the same reason, the certificate of a router that was
removed before f was lowered cannot be told from a current one. That blames no one, and f + 1 holders of the verdict outweigh it.
