# liar-withholds-the-pardon: evidence that a pardon has voided still convicts, if only liars are asked

**State:** fixed.

**How it showed.** x was convicted and pardoned. A liar kept the evidence, and was the only socket asked, on a machine that had
only `operator.pub`. `tally explain` said "x is convicted".

**Cause.** Everything that the tool sees, byte for byte, is what a correct router would have sent before the pardon. That answer
must be believed, or no conviction could be shown. The same goes for a raised f.

**Tried.** Pardons and certificates are gathered from the key's folder and from every router asked. One correct router, or the
folder from `tally keygen`, is enough. Only evidence that expires would close the rest, and evidence must stay valid.
A [signed challenge](harm-on-anothers-route.md) shows who answers, and that the answer is fresh, but not that it is complete.

**Test.** The last check of `test_pardoned_evidence_convicts_no_one_if_the_folder_or_any_router_has_the_pardon`, in
`tests/e2e/test_proven_blame.py`, failed until the fix below. `test_signed_answers.py -k f_liars` is expected to fail.

**Second reader.** The argument holds: nothing that is signed says that it is the latest. For the same reason, the certificate of a router that was
removed before f was lowered cannot be told from a current one. That blames no one, and f + 1 holders of the verdict outweigh it.

**Fix.** The argument overlooked that routers can be asked now. Without the folder, a conviction is `unproven` unless more than f routers [sign a fresh number and that they hold it](../../decisions/signed-answers.md).
Liars alone no longer suffice. With one correct router that lacks the pardon they still do, and its bytes are those of a mesh in which there was no pardon.

**Tried: a quorum.** `tally` may say that it cannot tell, so the rest is not impossible. In [the patch](liar-withholds-the-pardon.patch) a router asks up to 65 routers, and blame without the folder needs over (n + f) / 2 signers.
Any two such sets share a correct router, so a pardon that as many hold cannot be hidden. On seven real routers with f = 2, of which one was convicted:

| case | now | with the patch |
|---|---|---|
| pardoned; two liars and a router that is cut off sign (`-k f_liars`) | `convicted`, which is wrong | `unproven` |
| not pardoned, no liar; all run, or a leaf is off | `convicted` | `convicted` |
| the same; two are off, or the one on which the leaf hangs | `convicted` | `unproven` |

It was not kept. One crash took away a true conviction, and f liars could do so by silence. By calculation, no conviction could be shown in a mesh of f + 2 routers or fewer, as a convict's signature does not count.
Nor could one be once n + f reaches 130, unless each question were a muster. And n comes from the signers' certificates, so the case of old certificates would stay.
The patch also breaks other tests of `test_signed_answers.py`, of which one demands 2f + 1 signers.

**Last fix.** The patch let the quorum decide the verdict. Now [a quorum](../../decisions/most-of-the-mesh.md) decides only the exit status: a conviction with too few behind it is still shown, and the answer may be behind.
Without the folder, a signer that lacks a conviction which is shown does not count, so it does not help to pass on the others' answers. Each signer signs the mesh's size, and the correct one's decides, so old certificates do not help either.
`test_signed_answers.py -k f_liars` demands status 3 in both cases, and `-k silence_changes` that crashes take no conviction away.
