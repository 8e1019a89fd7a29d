// The epochs that are over for this router. A mesh whose clocks are stepped back meets them again, with other records
// in its ledger, and must not give a second answer for any of them. Nor may a router that was away when others
// sealed them, so neighbours tell each other.
#pragma once

#include <string>

#include "base/ranges.h"
#include "base/types.h"

namespace tallymesh::verdict {

class SpentEpochs {
 public:
  static constexpr size_t kMostRanges = 16;  // each step of the clock can begin one

  // With those since the last one, if that is recent: while this router was away, others sealed them.
  void add(Epoch epoch);
  bool contains(Epoch epoch) const { return own_.contains(epoch) || proven_.contains(epoch) || heard_.contains(epoch); }
  // Only these are saved and attested. What a router takes from others must not come back as its own word.
  const Ranges& own() const { return own_; }
  bool empty() const { return own_.empty(); }

  // Whether a record made now would count for one of them, which shows that a clock has gone back.
  static bool reaches_ahead(const Ranges& epochs, Epoch now);
  // After a boot or a step of the clock.
  void on_return(Epoch now);
  // See spent_proof.h. True if it shows more to come than before.
  bool set_proven(const Ranges& proven, Epoch now);
  // A neighbour's bare word. It counts only for epochs that may be too recent for a proof: a few after a return, after
  // its own last, and round those that are proven. That is all the sealing that a liar can stop. True if any was news.
  bool learn(uint64_t from, uint64_t to);
  // What to tell neighbours: none unless a clock has gone back.
  Ranges ahead(Epoch now) const;

  // How far to put on a wall clock that shows a time which this router has long left behind. Whole minutes, so that
  // routers whose clocks are equally wrong still agree.
  Duration arrears(Epoch now) const { return arrears_in(own_, now); }
  // The same, for a time that the mesh is proven to have left behind.
  Duration proven_arrears(Epoch now) const { return arrears_in(proven_, now); }

  // For the disk, together with the epochs that may be spent before the next write.
  std::string encode(Epoch latest, Epoch until_next) const;
  // None if it is damaged.
  static SpentEpochs decode(std::string_view stored);

 private:
  static Duration arrears_in(const Ranges& epochs, Epoch now);

  Ranges own_;
  Ranges proven_;
  Ranges heard_;
  Ranges unknown_;  // where a neighbour's word counts
  bool has_gone_back_ = false;
};

}  // namespace tallymesh::verdict
