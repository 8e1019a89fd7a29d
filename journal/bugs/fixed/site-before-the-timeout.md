# site-before-the-timeout: a site that has just been cut off speaks for the mesh

**State:** fixed.

**How it showed.** A second reader paused the one router that joined a site of three, or of five, to the rest, and gave an order in the rest. `tally show orders` in the site said "No order is in force" four times, with status 0.

**Cause.** The 2f nearest routers sign, and more than f of them are in the site. Whether they reach most of the mesh is read from their maps, which change only when the link times out.

**Fix.** If the routers that were heard or have signed are no more than half of the mesh, a command waits until an idle link would have timed out, and half a second more. Then it reads their maps again. `watch` and the page do not wait, as they ask again anyway.

Signatures of most of the mesh were weighed, and not built. Each has a route of its own, and a relay four hops away passes 16 queries a second: in a ring of 64, two questions a second would exhaust that.

**Cost.** Such an answer takes 1.4 s with the default `dead_time_ms`, and 4.5 s with the longest. That is any answer from one socket in a mesh of 4f + 2 routers or more. A status has the new field `dead_time_ms`.

**Why the rest stays.** A neighbour that has been slow gets up to four dead times, and one that lies can keep its link up for ever, while it passes nothing new. The site then hears just what it hears in a quiet mesh, and no wait tells the two apart.
Fresh signatures from beyond would, but a liar that withholds those could then spoil every answer of a site that is not cut off.

**Tried.** [A patch](site-before-the-timeout.patch) waits for the slowest neighbour that the settings allow: 2.5 s by default, and 16.5 s at most. By reading, that covers a slow neighbour, and no liar.
`test_every_answer.py` passed with it at 72 routers, in 445 s against 203 s, on a crowded machine.

**Why the patch is not in.** Its wait cannot be confined to the cases that need it. The slow link belongs to the router at the edge of the site, and neither the asked router's status nor a signature says how long that router will wait.
So every answer from one socket in a large mesh would wait, also when all links are quick. And it is no bound: `Liveness` adds the round trip, and any time for which the edge router was itself paused.
The better fix is for each signer to state the longest time that its links may now take. That changes the signed statement, and has not been tried.

**Test.** With the joining router paused, `show orders` in the site gave status 0 in three runs of three before, and 3 in six of six after.
`test_a_site_does_not_speak_for_the_mesh_before_its_links_time_out`, in `tests/e2e/test_whole_answers.py`. It froze the map for ever, and now does so for the time that a link takes. The old case is `test_nor_does_it_if_they_take_longer`, and is expected to fail.

A second reader checked that the old case was expected to fail before, too. The new one now counts its 4 s from before the command: from the first question, a stall of half a second could have failed it.

**Last fix.** Status 0 takes [a quorum](../../decisions/most-of-the-mesh.md) of fresh words, which no site can give, whatever its links look like. The wait is deleted, and the maps have no say in the status.
A liar on the only way out can force status 3, which is then the true answer. If it passes the queries on and holds news back, the signers' counts show that.
`test_a_site_does_not_speak_for_the_mesh_however_long_its_links_look_up` replaces both tests above. It freezes the map for ever, as the expected failure did.
