// Asks the neighbours to answer behind all the records that they owe. A session that looks up proves nothing after a
// pause: the other end may have given it up long ago. An answer to a new question does, and needs no clock.
#pragma once

#include "control/neighbor/neighbors.h"
#include "control/sync/ledger_sync.h"

namespace tallymesh {

class SyncBarrier {
 public:
  SyncBarrier(const Clock& clock, link::Neighbors& links, const verdict::Ledger& ledger,
              const verdict::LedgerSync& sync)
      : clock_(clock), links_(links), ledger_(ledger), sync_(sync) {}

  // The number of a call that has yet to begin.
  uint32_t request() { return wanted_ = current_ + 1; }
  // Then all that the neighbours knew when it was requested is on this router's disk.
  bool is_answered(uint32_t call) const { return answered_ >= call; }

  // After a pause that its neighbours may have taken for its death, any record may be late, so it calls the roll.
  void on_pause(Duration pause);
  bool is_answered_since_pause() const { return is_answered(call_after_pause_); }
  bool is_resuming() const { return !is_answered_since_pause() && clock_.now() < resumed_ + limits::kSyncBarrierTime; }

  void open(RouterId neighbor) { peers_[neighbor] = {}; }
  void on_call(RouterId from, uint32_t call);
  void on_answer(RouterId from, uint32_t call);
  // Questions wait for as long as this router cannot vouch for its own ledger. `is_level` is as in readiness.h.
  void poll(bool is_level);

 private:
  // For one session.
  struct Peer {
    uint32_t asked = 0;
    uint32_t answered = 0;
    uint64_t ticket = 0;  // that makes what came before its answer durable
    std::optional<uint32_t> question;
  };

  void answer();
  bool has_heard_enough();

  const Clock& clock_;
  link::Neighbors& links_;
  const verdict::Ledger& ledger_;
  const verdict::LedgerSync& sync_;
  std::map<RouterId, Peer> peers_;
  uint32_t wanted_ = 0;
  uint32_t current_ = 0;
  uint32_t answered_ = 0;
  uint32_t call_after_pause_ = 0;
  Instant resumed_ = Instant::never();
  std::optional<Instant> first_answer_;
  bool has_questions_ = false;
};

}  // namespace tallymesh
