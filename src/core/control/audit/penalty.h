// The one penalty, after RFC 2439. Whatever goes wrong without proof of malice adds to a decaying figure for the link
// or segment where it did. Above a threshold this router, which is one of its ends, calls it `lossy` or `unstable`,
// and lifts that after a probation that doubles with each relapse.
#pragma once

#include <map>

#include "boundary/overload.h"
#include "control/audit/offences.h"
#include "control/audit/outages.h"
#include "control/ledger/ledger.h"

namespace tallymesh::audit {

struct Probation {
  int verdicts = 0;  // the first, and each relapse
  Duration length{};
  Instant until{};
  Instant lossy_until{};
  Epoch declared = 0;               // of the latest declaration that it allows for
  std::optional<Instant> offended;  // when it last began, as far as is known
};

class Penalty {
 public:
  // See audit/holdoff.h.
  using Declare = std::function<void(const Route& subject, verdict::Verdict verdict, std::string_view reason)>;

  Penalty(const Clock& clock, const link::Overload& overload, RouterId self, Declare declare)
      : clock_(clock), overload_(overload), self_(self), declare_(std::move(declare)) {}

  // A subject is a link or segment with this router at either end, and `when` is when it went wrong. An offence may be
  // reported more than once. A loss may have gone on until now, unless it is known to have `ended` before.
  void report(const Route& subject, Offence offence, Instant when, Shown shown = Shown::kByWaiting,
              Instant ended = Instant::max());
  // Likewise, once it is known what a failure has cost. Its hop is counted from this router.
  void report(const Route& subject, const Outage& outage);
  // Whether that would count, for a caller that has much to work out first.
  bool heeds(const Outage& outage) const { return is_fit_to_judge(outage.failed, Shown::kByWaiting); }

  // About once a second. Of this router's verdicts in force, those that have passed their probation.
  std::vector<Route> review(std::span<const verdict::Declaration> declared);
  // `subject` begins with this router.
  double of(const Route& subject) const;
  bool is_on_probation(const Route& subject) const;
  // Whether it was found lossy, and has more than this left of that probation.
  bool is_lossy_for(const Route& subject, Duration time) const;
  // When its budget was first overdrawn, if nothing else has given it a verdict in this probation.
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
    Instant last_offence = Instant::never();

    double at(Instant now) const;
    void add(Instant now, double amount);
  };
  struct Account {
    Figure strikes;
    Figure failures;
    Figure cuts;      // their part of the failures
    int episode = 0;  // failures, each soon after the one before
    Outages outages;
    Probation probation;
    std::optional<Instant> only_overdrawn_since;

    double total(Instant now) const { return strikes.at(now) + failures.at(now); }
    bool has_offended_after(Instant when) const;
    // Each returns the offence for which a verdict is now due, if one is.
    std::optional<Offence> score(Offence offence, Instant when, Instant now);
    std::optional<Offence> score_failure(Instant when, Instant now);
    std::optional<Offence> as_a_whole(Instant now) const;
  };

  Account& account_of(Route subject);
  bool is_fit_to_judge(Instant when, Shown shown) const;
  void give_verdict(const Route& subject, Account& account, Offence offence);
  void allow_for(const verdict::Declaration& declaration, Probation& probation) const;

  const Clock& clock_;
  const link::Overload& overload_;
  RouterId self_;
  Declare declare_;
  Instant booted_ = clock_.now();
  std::map<Route, Account> accounts_;  // this router first
};

}  // namespace tallymesh::audit
