# stale-queue-stays-stale: an ingress with two routing tables that fell a second behind dropped everything

**State:** fixed.

**How it showed.** On busy cores `test_they_fail_over_by_a_rule_on_ports_or_tos` once got none of its packets through in two minutes. All were counted as `table_unknown`, and there was no alarm.

**Cause.** A packet that may be [older than the kernel's notes](late-read-wrong-tenant.md) is refused. But it was first looked up in them, which took six system calls, and about 80 µs in all.
A router with under a third of a core then needs over a second for the device's queue of 4,096. So while packets came faster than that, every one was too old.

**Fix.** The age is checked before the look-ups too. The old packets then go at the price of a read, and the queue empties.

**Figures.** With eight such meshes on four busy cores, and routers paused at random, about one run in ten got nothing through for 400 rounds. With the fix none of 96 did. The other load on those cores was not the same.

**What is left.** The look-ups still limit such a router to about 12,000 packets a second that the kernel has routed singly.

**Test.** `test_those_cost_no_look_up_so_a_router_that_is_behind_catches_up` in `test_routing_tables.py`. Without the fix 400 old packets cost 2,408 look-ups.
