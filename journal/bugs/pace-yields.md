# pace-yields: a link was throttled for a queue that was not its own

**State:** fixed.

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

**Second fix.** No queue begins a pace, and no loss, until the wire [falls behind](../pace.md). And a link that is not using its pace yields only to loss, or to a queue of 45 ms. The check at 400 ms holds, and so does `AMeasuredWire.IsNotSlowedForAQueueThatOtherTrafficOverflows`. Both fail without it.

**Its cost.** A wire counts as full, whoever filled it, if its queue grows beyond half a second, or if it has one and loses a third of everything. No sound link does either. Once a wire has been full, its pace still shares a queue with other traffic by yielding, twice for each.
