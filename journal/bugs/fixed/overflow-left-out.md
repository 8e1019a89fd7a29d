# overflow-left-out: `explain` allowed for less than a failing link had cost

**State:** fixed.

**How it showed.** `test_the_loss_in_a_router_that_swallows_large_datagrams_is_not_called_none` failed on a busy host, in 4 runs of 56. Once `explain` gave 949 to 2,075 packets, 2,210 were lost, and `b` had dropped 626 for overflow.

**Cause.** A link without a certified capacity can get a [pace](../../decisions/pace.md), and then its queue drops. An ingress counted such drops only for a protected customer, and a customer is protected only after it has lost packets for a while.
So the first part of that overflow was in no count. With 28 runs at once on four cores, and routers paused at random for up to 0.18 s, `b` had such overflow in 4 runs of 112.
A shaper of 1 or 2 Mbit/s for up to a second before the filter brings it about more often. The test then failed in the same way in 3 runs of 24, and in none of 24 with the fix.

**Fix.** A queue's drops are also counted once their customer has another count on that route. They get a quarter of the room for counts.
A barred route's waiting packets were passed over if the last of them had been counted. More overflow would have made that likelier, so each packet is now looked at. That was found by reading, and has no test.

| option | why not (argued) |
|---|---|
| Count all overflow, and show it only beside other harm | It is 1% of all packets on nearly every route, so each router would fill its room for counts within a minute |
| Count it only at a link that has failed | The first report on it can come before the link fails |

**What is left.** Overflow before a customer's first other loss on the route is not counted, and `explain` says so.

**Cost.** One more look-up in an ordered map for each packet that a queue owns up to. The book of harm is written at other times, which changed the records of 10 of 24 fuzzed runs.

**Test.** `test_what_overflows_at_a_link_that_has_failed_and_slowed_down_is_allowed_for`, in the simulator. Without the fix `explain` allows for 454 packets where 2,126 are lost.
