# loss-on-one-word: one router chose the loss that `explain` gave for all customers

**State:** fixed.

**How it showed.** Three ingresses lost 10%. A fourth claimed 10^30 packets, all lost or none, or lost more than it had sent, or
fewer than none. `explain` gave the sum as fact: "Customers now lose ...".

**Cause.** The ingresses' counts were added up, whatever they were.

**Fix.** A count is held to what is possible. No one can check it further, and to leave out the odd one would hide real loss at one
ingress. So if leaving out up to f ingresses moves the figure by a point or more, `explain` gives the range, which holds the correct
routers' loss, and names those that move it most. JSON has `least_loss` and `most_loss` beside `loss`, which is still the sum.

**Test.** `test_a_liar_does_not_choose_the_customers_loss`, in `tests/e2e/test_weighed_words.py`. All four cases fail without the fix.

**Cost.** True loss at f ingresses or fewer is told as a range too, with their names.

**Second reader.** Where only one ingress counted any packets, its word was still given as fact, and without its name. If no more than f count any, the range now begins at 0%, and they are named
(`test_nor_does_one_that_alone_counts_any_packets` failed before).
