# more-credit: four fixes of 0.4.0 each gave an attacker more credit

**State:** not reached. What is left is [every-allowance](every-allowance.md).

A reader of 0.4.0's changes listed them: 2 s more before an outage on a long link, which two liars can claim; the intervals of a stall, which are written off; two free strikes after a pardon; and 2.3 s more in a storm.
Each has its ration in [the limits](../../../docs/reference/limits.md#every-credit-and-excuse). The attack on a stall has not been played, and `bench/unpunished.py` has not searched with any of them. So the 14% of that page may be too low.
