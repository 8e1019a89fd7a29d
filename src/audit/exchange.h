// When an interval closes, each end of a segment sends the other its signed set, through the segment itself. If the
// sets differ by too much, or one does not come although all the links stayed up, the segment is accused.
#pragma once

#include <deque>
#include <functional>

#include "audit/fingerprint_sets.h"
#include "audit/threshold.h"

namespace tallymesh::audit {

class Exchange {
 public:
  Exchange(Context& context, FingerprintSets& sets) : context_(context), sets_(sets) {}

  // For the lab: an end that covers for a router inside the segment waits for the other end's set, and echoes it.
  void set_covers_for(std::function<bool(RouterId)> covers_for) { covers_for_ = std::move(covers_for); }

  void on_piece(RouterId from, const pb::SummaryPiece& piece);
  void poll();

 private:
  using Key = std::pair<Interval, Route>;
  struct Half {
    std::optional<pb::Signed> summary;
    Fingerprints fingerprints;
  };
  struct Audit {
    Half ours;
    Half theirs;
    pb::Summary they_say;
    bool is_over = false;

    bool is_complete() const { return theirs.summary && theirs.fingerprints.size() >= they_say.packets(); }
  };

  void take(const Key& key, const pb::SummaryPiece& piece);
  void advance(const Key& key, Audit& audit);
  void send(const Key& key, Half& ours);
  void judge(const Key& key, const Audit& audit);
  void accuse(const Key& key, const Audit& audit, const std::optional<Difference>& difference);
  bool is_steady(const Key& key) const;
  bool is_first(const Route& segment) const { return segment.front() == context_.self.id(); }
  MeshTime end_of(Interval interval) const { return MeshTime((interval + 1) * context_.interval); }

  Context& context_;
  FingerprintSets& sets_;
  std::function<bool(RouterId)> covers_for_;
  Interval open_ = 0;
  std::map<Key, Audit> audits_;
  std::map<RouterId, std::deque<pb::Control>> waiting_;  // here, so that records do not queue behind whole sets
  Ticker rounds_{40ms};
};

}  // namespace tallymesh::audit
