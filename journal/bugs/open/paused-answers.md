# paused-answers: a router that resumed from a pause answered before it had caught up

**State:** partly fixed; the rest was not reached.
**Known issue:** A router whose clock stood still while its machine was paused calls itself `running`, with its old verdicts, until it has met its neighbours again, which takes about a second. Its status and metrics are dated before the pause, but a reader who ignores that date takes them for the present. Meanwhile `tally` says that its answers about the mesh may be behind.

**How it showed.** Found by a tester. A router was stopped while another was convicted, and asked as it resumed. It said "Nothing is excluded.", and a pardon that was signed through it lifted that conviction everywhere, without a word.

**Cause.** A stall suspended sealing, but not answering. The old sessions and the old map still looked up, so the check for a partition saw none. And the daemon could read a question before the router had seen the time.

**Fix.** A roll call (`router/roll_call.h`): the router sends its neighbours a new number, which each returns behind the records that it owes. After a pause of over 1.15 s the router is `catching_up` until all have answered, or f + 1,
or one has and 1.15 s have passed. A shorter pause leaves it no later than flooding may be. The daemon looks at the clock before it answers, and `tally` waits for a router that is resuming.

A hypervisor may stop the clock with the machine. Such a router has had no input by which to know of the pause, so it cannot mark itself. `tally pardon` therefore has every router that it asks call the roll first, which needs no clock,
and refuses if none is answered. The commands that only read do not: each would then wait 3.5 s for any router that is cut off.

**Second fix.** Routers that were paused together answer each other's roll call, and three rules on the timing of links each left a gap (below). Those rules are gone, and a pardon no longer looks at the map. It rests on a *muster* (`router/muster.h`):
the tool draws a number, a router advertises it, and every router floods a signed answer with the convictions that it holds. A router that is cut off cannot answer, whatever its links look like and whichever clock stood still.
To read the events again after the wait would have mended only the routers that are asked, and not those at the edge of the group.

**Tried.** A roll call before every command that reads, on seven real routers, with the clocks of the paused ones stopped and the network back 0.6 s after them. One router alone then showed the conviction that it had missed, in 2 runs of 2, where it had said "Nothing is excluded."
But when its two neighbours had stood still with it, as on one hypervisor, they answered at once, and it said that all the same, in 2 of 2. Metrics and the socket cannot wait either. And every question took 1.2 s at a router with one of two neighbours down, and 3.5 s at one that was alone, where it takes 0.04 s. It was not kept.
Only a muster would do, at a signature from every router for each question, and with no answer in a partition.

**Test.** `ARouterThatResumes.*`, of which `IsCatchingUpThoughItsClockStoodStill` is the expected failure; `AConvictionPoll.IsAnsweredOnlySoOften`; `test_aftermath.py -k "pause or stood_still"`; and
`test_pardon_reach.py -k "no_map_shows or fall_silent"`, which fail without the muster. They replace the four tests of the timing rules that are named below. A cut that is a second old was let pass, and is now refused.

**Cost.** Two control messages, a command `roll_call` and a field `is_resuming`. After a pause answers come up to 3.5 s later, and a router that is also cut off gives none until it meets a neighbour. A pardon takes up to 3.5 s longer, and one through routers that are all alone needs `--despite-partition`.
The play `liars` of `promise-check` pardons through a router that it has just cut off, so six rows broke. Such a router looks just like one whose clock stood still behind a cut, so the refusal stays, and the play now gives that flag. Its checks are unchanged.
A muster is a field of advertisements, a control message, and the commands `muster` and `certificates`. It costs each router a signature, and a verification for each other router, and each link about 100 bytes for each router.
Up to f + 1 are called for a pardon, and none if all routers are asked. Each caller is allowed two answers a second, with 200 or two musters' worth in hand: so in a mesh of 640, its fourth within five minutes goes unanswered, and that pardon is refused.
A refusal takes 3.5 s. Of two pardons through one router at once, the first is refused.

**Second reader.** A tester paused one, four and six real routers, on links of up to 140 ms each way, and every answer held what they had missed. But if four resumed 5 s before their network did, a pardon lifted a conviction without a word in 3 runs of 3:
they answered each other's roll call, and their dead links passed for links that had only just failed. A link that goes down within 4.6 s of a stall no longer does (0 of 3), and `test_pardons.py -k noticed_after` fails without that.
Neighbours whose clocks all stood still answer each other at once; that was shown only in a unit test, and is left.
Another tester repeated the case of four routers. The pardon was refused with a `dead_time_ms` of 250, 500 and 1000. At 2000, if asked within a second of their resuming, it lifted a conviction of 10 s before without a word, in 3 runs of 3, though no clock had stood still:
they answer each other's roll call while their dead links still look up. From 2.5 s on it was refused. So `tally pardon` now waits until 4.6 s after a router's last pause: `test_pardons.py -k knows_which_links` fails without that.
A further tester found the pardon refused at a `dead_time_ms` of 2000 when it was asked 1 s before, at or 1 s after their resuming, on links that had been slow, and with one more pause of 1 to 6 s.
But the wait is reckoned only once: if they ran for 1.5 s and were then paused three times for about 1 s each, their dead links still looked up when it ended, and the pardon lifted the conviction without a word in 3 runs of 3, though no clock had stood still (at 250, 500, 1000 and 1500 it was refused, in one run each).
That led to the second fix.
A tester found the muster's tests as strict as the four that they replace. The one case that was refused and now passes has a router asked on each side of the cut, whose answers are signed. In 90 key changes on 15 real routers, each just after restarts, emptied disks, pauses or drains, no pardon was refused, and none took over 0.2 s.

**Third fix.** The commands that read now have [the 2f + 1 nearest routers sign a fresh number](../../decisions/signed-answers.md). A router that stood still gets no answer on its dead sessions, so the tool tries once more, and then says that the answer may be behind and exits with 3.
If more than f stood still together, they sign their old verdicts with their old time, which the answer shows. The router's own status cannot know, so `IsCatchingUpThoughItsClockStoodStill` stays an expected failure.
See `ARouterThatResumes.GetsTooFewSignersForWhatItHeldWhileItsClockStoodStill` and `test_signed_answers.py -k before_it_knows`.

**Fourth fix.** Status 0 takes [a quorum](../../decisions/most-of-the-mesh.md), so routers that stood still together get 3 however many they are, unless they are most of the mesh. See `test_routers_that_stood_still_together_do_not_answer_for_the_mesh`.

**Why the rest was called impossible.** Until a neighbour's next message, a router whose clock stood still has had the same inputs as one that was not paused. Its status and metrics must answer that one at once.

**The argument, tried.** **The proof fails, so this stays a known issue.** Its first sentence is true, but no promise has a status or a scrape answered at once. The question is itself an input: the router could call the roll first, and say that it may be behind if nobody answers.
The trial above did that for commands, and it mended the router that stood still alone. For several together it takes a canvass. Both were put aside for time and signatures, which is no proof.
The harm is small: the status has `mesh_time` and the metrics `tallymesh_sealed_epoch`, and both show the old time.

## Fifth fix: as of when

A status speaks of its `mesh_time`. The metrics had no such date, since the sealed epoch lags by 20 s and stops for other reasons. They now have `tallymesh_as_of_timestamp_seconds`, and the manual says what both mean.
The date comes from the clock that stood still, so what the router says is true of it, however many stood still together. It costs no message and no wait.

**Test.** `ARouterWhoseClockStoodStill.*` shows that the date stays before the pause for as long as the missed record is lacking, alone and with a neighbour. That held before too. `test_host_clocks.py -k which_mesh_time` fails without the metric.

**Why no roll call mends the rest.** Let a question make router R send whatever it likes, and let G be the routers whose answers it needs before it says `running`. Compare two runs.

1. Nobody was paused. The routers that border on G have just died, or are slow.
2. All of G stood still, with their clocks. The others went on, made a verdict, and gave up their sessions with G.

Until a message from outside G arrives, all in G have the same inputs in both, the question included, and the second run can hold that message back for as long as the first. So R says the same in both, and in the second `running` is out of date.
R must therefore need an answer from outside every group that may stand still together. If that can be any minority, as on one hypervisor, every status and scrape has to hear from half of the mesh.
That breaks the rule that what a router pays does not grow with the mesh: 640 routers that are each scraped every 15 s would need 14,000 signed answers a second. And the smaller side of a partition, which must go on sealing, could never call itself `running`.
A roll call of the neighbours mends only the router that stood still alone, and for that it must wait for each silent one, or trust the first that answers. So `IsCatchingUpThoughItsClockStoodStill`, which ignores the date, stays an expected failure.

**That argument, tried.** **It is no proof either, so this stays a known issue.** A second reader agrees that no roll call short of half the mesh is enough. But the second run cannot hold the outside message back for long: G is then a partition, and `running` is the right answer.
The bug is about a G that is connected again. There R could send nothing, and only wait with each answer until sessions have had time to open and a record to be flooded. By then it has what it missed, or is really cut off.
That would add seconds to every status and scrape, and 20 s to cover the slowest flood. It is a poor trade for an answer that has its true date, and was not tried. But a cost in time is no proof.

**Why waiting does not mend it either.** A wait moves the question, and not the answer. Whatever R does for a question, be it a wait of any length or a quorum, there is a last input that it takes before it answers. Put the pause just behind that input.
R then resumes, connected, and says `running` with its old verdicts, having had the very inputs of a run without a pause. A reader who asks ten times a second gets as many such answers after the pause as without the wait: they are those to earlier questions.
So no router can give an answer that is true *when it arrives*, which is what the expected failure demands. It can only give one that is true of a time that it names, as it does.

A wait would add that this time is later than the question. A reader with a clock that ran on can check that by the date, and ask again. One that stood still with R has `tally`, whose answers take a quorum's signatures on a fresh number.

**That argument, tried.** **It is no proof, so this stays a known issue.** A second reader agrees that an answer to a question from *before* the pause can be old when it arrives. But that holds for any system.
The bug, and its test, ask only *after* the pause, and a wait would mend those answers. The test demands more only because its `status()` cannot wait.
