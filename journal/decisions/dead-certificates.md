# A dead certificate is dead everywhere

A certificate stays in the map after a pardon has killed its key, and copies of what it says stay in the roster and in `learned_routes`. A tester found four places that went on believing one:
[the roster](../bugs/fixed/roster-keeps-a-disowned-key.md), learned routes that were [disowned](../bugs/fixed/disowned-prefix-stays-routed.md) or [revoked](../bugs/fixed/revoked-prefix-stays-routed.md), and [the check of sources](../bugs/fixed/revoked-owner-keeps-its-sources.md).

Now whoever keeps a certificate's word keeps its `wire::Credential`: the router, the generation, the signature's id, and the operator's key under which it was believed. `Router::is_dead` answers from that alone.
The roster asks only about the signature, since flooding has its own rule for a revoked key.

| option | why not |
|---|---|
| look only at `disowned` | a rotation lists what routers hold. A forgery that is left only in a file is neither kept nor disowned |
| save whole certificates, and check them again | 57 µs each, on the forwarding thread, for every edge that is out of reach |
| take a dead certificate out of the map | its serial keeps older ones out, and its links tell which routers lie behind it |
| forget the routes at the pardon | most pardoned routers are soon back with the same prefixes, whose packets would leave by the default route meanwhile |

None of those was built.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `pardons.md`, "When it is done":**

Once the router runs with its new key, that still says who lacks the pardon, but always exits with 3: you may have meant to kill that key.
In a lab, `tally pardon NAME` does not poll.
