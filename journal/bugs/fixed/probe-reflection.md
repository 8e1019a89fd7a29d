# probe-reflection: forged size probes cost a link over 70%

**State:** fixed.

**How it showed.** A stranger with no key sent 40,000 size probes a second in a neighbour's name. Each was answered on that neighbour's wire, past the queue.

**Cause.** `UnderlayWatch::on_receive` had no limit.

**Fix.** It answers 20 a second for each link.

**Test.** `test_forged_size_probes_are_answered_only_twenty_times_a_second` in tests/e2e/test_egress_host.py. Without the fix all 5,000 are answered. The first case now loses 0.0%. Its test depended on speed, and was replaced by this count.

**Cost.** While a stranger uses the answers up, the neighbour cannot measure the link's MTU. That only ever raises an alarm.

**Second reader.** Read what else is answered without a key. Only greetings are, and each kind has a budget.
