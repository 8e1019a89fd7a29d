// The one penalty, after RFC 2439. Whatever goes wrong without proof of malice adds to a decaying figure for the link
// or segment where it did. Above a threshold this router, which is one of its ends, calls it `lossy` or `unstable`,
// and lifts that after a probation that doubles with each relapse.
#pragma once

#include <map>

#include "link/overload.h"
#include "verdict/ledger.h"

namespace tallymesh::audit {

// How an offence showed. A judge's own lag explains a wait more easily than a count, and no shortage of CPU explains
// loss for ever.
enum class Shown { kByWaiting, kByCounts, kByLasting };

struct Probation {
  int verdicts = 0;  // the first, and each relapse
  Duration length{};
  Instant until{};
  Instant lossy_until{};
  Epoch declared = 0;  // of the latest declaration that it allows for
};

class Penalty {
 public:
  // It may come to nothing, if the ledger has no free slot. The next offence then tries again.
  using Declare = std::function<void(const Route& subject, verdict::Verdict verdict, std::string_view reason)>;

  Penalty(const Clock& clock, const link::Overload& overload, RouterId self, Declare declare)
      : clock_(clock), overload_(overload), self_(self), declare_(std::move(declare)) {}

  // A subject is a link or segment with this router at either end, and `when` is when it went wrong. An offence may be
  // reported more than once.
  void strike(const Route& subject, Instant when, Shown shown = Shown::kByWaiting);
  void wire_strike(const Route& link, Instant when);
  // It weighs as a strike does, but can lead only to `unstable`.
  void wire_cut(const Route& link, Instant when);
  void misrouted(const Route& link, Instant when);
  // A verdict at once.
  void condemn(const Route& subject, Instant when, verdict::Verdict verdict, Duration probation,
               std::string_view reason, Shown shown = Shown::kByWaiting);
  // A segment has had more outages than its ration.
  void overdrawn(const Route& segment);
  // Can lead only to `unstable`.
  void failure(const Route& subject, Instant when);

  // About once a second. Of this router's verdicts in force, those that have passed their probation.
  std::vector<Route> review(std::span<const verdict::Declaration> declared);
  // `subject` begins with this router.
  double of(const Route& subject) const;
  bool is_on_probation(const Route& subject) const;
  // Whether it was found lossy, and has more than this left of that probation.
  bool is_lossy_for(const Route& subject, Duration time) const;
  // When its ration was first overdrawn, if nothing else has given it a verdict in this probation.
  std::optional<Instant> only_overdrawn_since(const Route& segment) const;
  // Whether it has had short cuts lately, and its other offences alone would give it no verdict.
  bool is_unstable_for_cuts(const Route& link) const;
  Probation probation_of(const Route& subject) const;
  // One from before a restart.
  void resume(const Route& subject, const Probation& probation);
  // Ends the probation of all that holds this router or link, and forgets its offences, unless one came after `until`.
  void forgive(const Route& part, Instant until);
  void forgive(RouterId router) { forgive({router}, Instant::max()); }
  // As a restart would: only the probations of declared verdicts are left.
  void clear();

 private:
  struct Figure {
    double value = 0;
    Instant updated{};
    Instant last_offence = Instant::min();

    double at(Instant now) const;
    void add(Instant now, double amount);
  };
  struct Account {
    Figure strikes;
    Figure failures;
    Figure cuts;      // their part of the failures
    int episode = 0;  // failures, each soon after the one before
    Probation probation;
    Instant last_verdict{};
    std::optional<Instant> only_overdrawn_since;

    // False if it is too close to the last one to count.
    bool note_strike(Instant when);
  };

  Account& account_of(Route subject);
  bool is_fit_to_judge(Instant when, Shown shown = Shown::kByWaiting) const;
  void add_strike(const Route& subject, Instant when, Duration probation, std::string_view reason,
                  Shown shown = Shown::kByWaiting);
  void give_verdict(const Route& subject, verdict::Verdict verdict, Duration probation, std::string_view reason);
  void judge_as_a_whole(const Route& subject, Account& account);
  void allow_for(const verdict::Declaration& declaration, Probation& probation) const;

  const Clock& clock_;
  const link::Overload& overload_;
  RouterId self_;
  Declare declare_;
  Instant booted_ = clock_.now();
  std::map<Route, Account> accounts_;  // this router first
};

}  // namespace tallymesh::audit
