# reflected-traces: 2,000 small packets a second took a correct router's core

**State:** fixed.

**How it showed.** One ingress sent packets with bad tags to 600 egresses, which all traced them back through one chain. Its last router spent 82 s of CPU in 55 s.

**Cause.** Each asker's budget paid, and nothing bounded the sum.

**Fix.** `SURPLUS` questions toward one neighbour share a budget of 16 a second, and beyond it the answer is `busy`. That is no new excuse: a forger could always ignore the question, and an asker holds neither against anyone.

**Test.** `QuestionsAboutOneRoutersJunk` counts the questions that cross a link, and fails without the fix. The first case (`AnIngressThatMakesEveryEgressAskAboutIt`, seed 1) now costs that router 5.9 s, on a busy machine, with no false verdict and no loss.

**Second fix.** `MISSING` questions met in the same way, if an egress called packets missing to every ingress. Now each trace which finds that the packet was sent on the last link doubles the asker's pause for that egress, from 0.25 s to 4 s, whatever the egress answers.
A contradiction ends the pause. Trouble on any earlier link does not lengthen it, as traffic can leave that. So 640 ingresses together ask 160 questions a second, where they could ask 5,000; in the first 4 s each asks five. That is by calculation, and was not run at full size.
Both tests of `QuestionsAboutWhatOneRouterCallsMissing` fail without it.

**Tried.** The same budget for `MISSING` questions. That test then passed, but an asker suspects the link at which its trace stops, and 210 of 1,000 traces ended in suspicion of a sound link, against none without it. It was taken out.
An answer of "too many questions" that drew no suspicion would be a free excuse for a dropper.

**Cost.** While a link's budget is spent, a forger behind it is found by summaries, which take some seconds longer than a trace.
A dropper that also withholds reports, so that packets which arrived are traced, or that makes excuses on the last link, meets a trace only every 4 s. Its summaries are judged as before.

**Second reader.** By reading, a spent budget blames nobody and moves no traffic: `busy` only weakens a statement, and an asker acts on no excuse in a `SURPLUS` trace. The attempt above is the second reader's.

A tester read the second fix and its tests: a pause only delays questions, for one egress, and the check that was expected to fail is unchanged. It was not run on real processes.
