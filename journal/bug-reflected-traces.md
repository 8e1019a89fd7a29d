# reflected-traces: 2,000 small packets a second took a correct router's core

**State:** partly fixed.
**Known issue:** Questions about missing packets have a budget for each asker but none for a link, so an egress that falsely reports loss to hundreds of ingresses can cost the routers near it much of a core.

**How it showed.** One ingress sent packets with bad tags to 600 egresses, which all traced them back through one chain. Its last router spent 82 s of CPU in 55 s.

**Cause.** Each asker's budget paid, and nothing bounded the sum.

**Fix.** `SURPLUS` questions toward one neighbour share a budget of 16 a second, and beyond it the answer is `busy`. That is no new excuse: a forger could always ignore the question, and an asker holds neither against anyone.

**Test.** `QuestionsAboutOneRoutersJunk` counts the questions that cross a link, and fails without the fix. The first case (`AnIngressThatMakesEveryEgressAskAboutIt`, seed 1) now costs that router 5.9 s, on a busy machine, with no false verdict and no loss.

**What is left.** `MISSING` questions can meet in the same way: `QuestionsAboutWhatOneRouterCallsMissing` is expected to fail. That was not run at full size.

**Tried.** The same budget for them. That test then passed, but an asker suspects the link at which its trace stops, and 210 of 1,000 traces ended in suspicion of a sound link, against none without it. It was taken out.
An answer of "too many questions" that drew no suspicion would be a free excuse for a dropper. A lead: an ingress could ask ever more seldom about a route whose traces find that the packet arrived.

**Cost.** While a link's budget is spent, a forger behind it is found by summaries, which take some seconds longer than a trace.

**Second reader.** By reading, a spent budget blames nobody and moves no traffic: `busy` only weakens a statement, and an asker acts on no excuse in a `SURPLUS` trace. The attempt above is the second reader's.
