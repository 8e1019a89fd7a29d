# customer-counts-off: an accomplice is said to have hurt the dropper's victim

**State:** partly fixed; the rest is impossible.
**Limit:** If one compromised router drops packets and its neighbour only lies for it, `tally explain` lists the victim under the neighbour's verdict, and can only add that the router before it may have done the damage.

**How it showed.** A tester found three admissions in the guides and the journal.

| admitted | tried |
|---|---|
| Of two that collude, [the wrong one](../../decisions/who-was-hurt.md) is said to have hurt the victim | It shows in the simulator. `denver` alone drops, `kansas-city` is convicted for its lies, and the loss is tied to that conviction |
| `link_failure` counts a packet as lost although its resend arrived | Not reproduced. In 42 simulated pauses, cuts and crashes beside a backup, nothing was lost and `lost` was 0. Resent packets count as `unreported` |
| A crash costs up to a minute of counts | Not run. It still does by docs/customers.md, and the answer names the time that is not covered |

**Cause.** Harm is tied to the place where statements contradict each other. An accomplice that confirms receipt moves that place beyond itself.

**Fix.** If another verdict names a router that the liar can have covered for, `Hurt` says that the damage may have been done there. And wherever such cover is possible, `Not proven` says so.

**Tried.** To list that loss as `Not tied`, by `is_tied &= blamed_accomplices(...).empty()` in `cli/incident/hurt.cc`. The test below then passes. But no verdict names the victim, which
`test_in_a_congested_mesh_only_the_victim_is_called_hurt[two in a row]` demands. To lay it to the other verdict would let a liar pin harm on a correct router, by getting a link to it accused.
The ingress cannot tell more: a run in which `kansas-city` dropped alone gave it the very same places.

**Test.** `test_an_accomplice_that_only_lies_is_not_said_to_have_hurt_the_victim`, in `tests/e2e/test_answers_open_bugs.py`, is expected to fail.

**The argument, checked.** It stands. Two compromised neighbours share their keys, and nobody else sees the link between them. So they can sign the very same statements whichever of them drops.
The test asks that the liar's verdict list no victim. The same answer would then go out when the liar is the dropper, and promises 39 and 74 want the victim named.
The expected failure first asserts that both routers are named, in the JSON and in the text.
