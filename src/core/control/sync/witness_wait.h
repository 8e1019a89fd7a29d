// A router whose store is not whole may have held a pardon and forgotten it, and would then take a dead key for a
// witness. So its new findings wait until all its neighbours, or more than f, have sent their ledgers, as a correct one
// sends its pardons first. Or until more than f routers that signed nothing in a finding say that they hold it. Or
// until `tally resume`. Meanwhile it is catching up, and routes round the accused.
#pragma once

#include "control/context.h"
#include "manage/event_writer.h"
#include "manage/signed_queries.h"

namespace tallymesh {

class WitnessWait {
 public:
  WitnessWait(control::Context& context, SignedQueries& signed_query, EventWriter& event_writer)
      : context_(context), ledger_(context.ledger), signed_queries_(signed_query), event_writer_(event_writer) {}

  // Once the ledger has loaded.
  void load(const std::map<std::string, std::string>& stored);
  void on_restore();
  void on_history() { keep_note(ledger_.doubts_witnesses()); }
  // True if the findings that wait may have changed. Those that were released count from the ledger's next on_stored().
  bool poll(bool is_resumed);

  // The routers that the waiting findings name.
  std::set<RouterId> accused() const;
  // The neighbours whose ledgers a finding waits for.
  std::vector<std::string> awaited() const;

 private:
  struct Case {
    Instant opened{};
    Instant ask_again_at{};
    uint64_t challenge = 0;
    std::set<RouterId> vouchers;
    bool is_alarmed = false;
  };

  bool has_heard_enough();
  void keep_note(bool is_in_doubt);
  bool is_vouched_for(const verdict::Record& finding, Case& open);
  void count_vouchers(const verdict::Record& finding, Case& open) const;
  void raise_alarm(const verdict::Record& finding);

  control::Context& context_;
  verdict::Ledger& ledger_;
  SignedQueries& signed_queries_;
  EventWriter& event_writer_;
  std::set<RouterId> heard_;  // neighbours that have sent their ledgers
  bool has_note_ = false;
  std::map<std::string, Case> cases_;  // by the findings' keys
  Ticker reviews_{100ms};
};

}  // namespace tallymesh
