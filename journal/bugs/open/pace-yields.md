# pace-yields: a link was throttled for a queue that was not its own

**State:** partly fixed; the rest was tried and failed.
**Known issue:** A link with no certified capacity can be slowed though it has room, if other traffic overflows its wire so hard that a third of its datagrams or trains are lost: certify such links.

**How it showed.** A tester ran one TCP flow between two hosts, outside the mesh, over a wire of 10 Mbit/s with a buffer of 100 ms. A customer's 3 Mbit/s on that link lost three quarters. Before [wires were measured](uncertified-link.md) it lost nothing.
And beside a full direction of 10 Mbit/s, the other one, which had no limit, lost a quarter of 20. That link used to fail outright.

**Cause.** A round trip shows every queue on the way, in both directions. The pace yields to each, and TCP takes what it gives up.

**Fix.** A wire that loses nothing is measured only once its queue is 250 ms, not 80: near to where packets are given up.

**What that left.** Longer queues, and a pace that has once begun, which still yields to any queue of 15 ms. Delays that are measured one way would mend the second case, but receipts would have to carry times of arrival, and that change of format was not tried.

**Tried.** To measure a wire that loses nothing only at a queue of 450 ms. The check at 400 ms then holds. But in a model of a deep buffer that is offered half too much, the link's own queue reached 0.8 s instead of 0.48 s, and 801 datagrams waited beyond the time at which they are given up, instead of none.
And to let a pace that has begun ignore queues of under 250 ms without loss. The loss beside a queue of 400 ms only fell from 21% to 20%, and plain full wires got verdicts again, in 8 simulations of 8. Neither was kept.

**Test.** `AMeasuredWire.IsNotSlowedForAQueueThatIsNotItsOwn` lost 24% to a queue of 200 ms without the fix. Its check at 400 ms still failed. On real routers, buffers of 100 and 200 ms now cost nothing.

**Cost.** A wire with a deep buffer is measured later.

**Second reader.** A tester ran the first case on real routers. Beside a CUBIC flow the customer lost nothing, with a buffer of 100 or 200 ms. But a BBR flow overflows the buffer of 100 ms, and then the customer lost 11 to 31% and its router was `congested`, in 3 runs of 3; on a certified link it lost 0.1%.
So a queue of under 250 ms still slows a link if the other traffic also causes loss. That fix did not mend it. At 200 ms one BBR run of three lost 7%, but a certified link lost 4% there too.

**Second fix.** No queue begins a pace, and no loss, until the wire [falls behind](../../decisions/pace.md). And a link that is not using its pace yields only to loss, or to a queue of 45 ms. The check at 400 ms holds, and so does `AMeasuredWire.IsNotSlowedForAQueueThatOtherTrafficOverflows`. Both fail without it.

**What is left.** A wire counts as full, whoever filled it, if it has a queue and loses a third of everything, or if that queue grows beyond half a second. The pace then yields to the queue, twice for each. On real routers a BBR flow through the same buffer of 100 ms still began a pace in one run of two, which cost the customer 2.5%. `AMeasuredWire.IsNotSlowedWhileOtherTrafficCrowdsItOut` is expected to fail.
A train is lost with any of its datagrams, so under `batch_ms` less loss will do: in the simulator a fifth cost a stream of 2,000 packets a second 37%, against 31% before.
Where that buffer is on the router's own host, the ingress also [drops early](../../../src/daemon/net/early_drop.h) for it, whoever fills it. That cost 4.5% in both runs, as before.

**Traced.** Its test gives no `lossy` verdict, and no account has a debit. The streams lose 33%.
