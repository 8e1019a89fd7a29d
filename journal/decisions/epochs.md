# Agreeing on epochs without a quorum

*Slots have since replaced the registers, and the exception for late verdicts is narrower: see [ledger.md](ledger.md).*

**Problem.** Correct routers in one partition must seal the same excluded set, while an attacker chooses who gets each
record, when, and in what order. The argument for the rule in [protocol.md](../../docs/reference/protocol.md) is two lines long and
treats the ledger as a set that only grows. Ours does not: `clean` outranks `lossy`, and a pardon voids accusations. So
[model/epochs.pml](../../model/epochs.pml) checks the rule with Spin before the ledger relies on it.

**The model.** Three correct routers in a line, one epoch, and three versions of one link's register, of which the
highest counts only from a later epoch. The attacker may hand any record to any router at any moment. Clocks differ by a
tick. Links are cut and healed, and routers stall or lose their disks. A disagreement is excused only if the path between
the two was broken after the epoch began; a router's own stall is no excuse.

| rule | result |
|---|---|
| as specified, one fault in a run | holds (the test suite runs this, in about half a minute) |
| as specified, two faults | holds: 74 million states, 245 s, 6 GB (`-DFAULTS=2`) |
| no attacker and no fault | every router seals |
| never skip | two sets |
| no quiet time after a stall or a boot | two sets |
| Δ covers flooding but not skew | two sets |
| authors name an epoch less than Δ ahead | an epoch is skipped in peace |
| keep only a register's highest version | two sets |
| skip only if the late record changes the set | two sets |

The last two look like harmless economies, and are the reason why the model was worth writing.

- *Highest version only.* One router gets `lossy` for T, another gets `clean` for a later epoch and refuses `lossy` as
  outdated. Nothing that counts for T is late, so both seal. A record may be dropped only when another outranks it in
  every epoch for which it counts.
- *Skip only on change.* A late `clean` changes nothing for a router that has not seen `lossy` yet, and then makes it
  refuse `lossy`. A router two hops away seals with `lossy` before `clean` reaches it.

**Late link verdicts.** A router can sign late verdicts on its own links at will, and in simulation that stopped all
sealing. So the ledger makes one exception: late link verdicts do not spoil an epoch whose set is the same whether their
registers all say `lossy` or all say `clean`, as when their author is excluded as a whole anyway. That is not
*skip only on change*, which looks at what the late records say; this looks at all that their registers could say.
A model, since replaced by that of [deferral](../bugs/open/late-author.md), tried every history of three registers at two routers, taking the
flooding bound as given. The exception holds. Testing the late registers one at a time, or only for `lossy`, gives two sets.

**What failed.** The first model began Δ before the epoch and let flooding take any step at any time. With two faults
its search did not end within a minute. Both features are redundant, since the attacker can deliver anything
itself. Without them, and with one fault, it had 10 million states.

**What it does not show.** It is a model of the rule, not of the code, and of three routers. It assumes that Δ really
bounds flooding, fsync and skew, and also the time until a router that woke up hears from a *correct* neighbour. And it
shows safety only under attack: an attacker with a supply of valid late records can make routers skip epochs. Routing
does not wait for epochs, so that delays no bypass.

## Late verdicts, again

The exception above helps only once an author is excluded as a whole, or overruled on that very link. Between two
accomplices, or with at most `f` correct neighbours, it could go on: about 1 random simulation in 1,500 sealed nothing
for 20 s. Agreement is owed only across correct routers, and three late verdicts in an open session show that their author
is not one. So its neighbours now take no late link verdict from it for a minute, and then ask for what they put off, in
case it was only slow.

An attacker that has an accomplice hand its verdicts on is not stopped by this, as a correct router would relay them
too. It can still spoil up to four epochs with each of a register's 31 versions. We found no rule that ends that without
letting a liar freeze a correct router's verdicts: a signed epoch can always be backdated.

## Corner cases

Details that [the manual](../../docs/reference/protocol.md#epochs) leaves out, as they stood at `010bce74`.

Routers complain once more than a fifth of the epochs are being skipped, and within 60`f` s a source has spoilt more than one late record can. It is forgiven one more for each discredited source that it complains of, since such a complaint may be dated back. The first 2`f` + 1 by id begin, and twice as many join in every 2 s. Agreement does not depend on who complains, or when.

A router advertises anew when that delay has been 0.1 s longer for 3 s, unless it is short of CPU or in a storm.

A verdict without blame, or a lifting, counts for its own epoch and all later ones. It also counts for those that lie over 24 before it, so after a step back it stays in the seals, and nobody need give it a new date.
One that arrives from over 20 s ahead is therefore late. Routing obeys it at once, whatever its date. A complaint from so far ahead is refused.
Blame or a pardon that arrives from over 20 s ahead is dated now, and what a router already holds from so far ahead is given the oldest open epoch before it seals again. Both are flooded. A pardon counts from the epoch that the operator signed, or from its record's if that is earlier.

What follows from a ledger depends on `f`. A router takes the highest in any certificate in its map, pardoned keys left out. When that changes it skips the open epochs, and judges its findings again; a conviction that a pardon upholds need only follow by the `f` of its own certificates. A finding that follows only by that is shelved, and judged again at each change of `f` and each pardon.
The disk keeps the `f` that a router follows, and it is lowered only on a map with the certificate of every router that certified links lead to. Until then, a router whose `f` no certificate in its map bears out gives nobody a history.
If it was running it goes on sealing by that `f`; if it has just started it is `catching_up`. One that starts with a new finding catches up only when it holds the certificate of every router that its map names, or has waited Δ for them.
A finding must also follow by the highest `f` in its own certificates, as `tally-verify` asks. If it does not, it is given the present ones. Accusations that cannot take those are passed over.
