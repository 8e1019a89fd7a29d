// The epochs that are over for this router. A mesh whose clocks are stepped back meets them again, with other records
// in its ledger, and must not give a second answer for any of them.
#pragma once

#include <string>

#include "base/ranges.h"
#include "base/types.h"

namespace tallymesh::verdict {

class SpentEpochs {
 public:
  // With those since the last one, if that is recent: while this router was away, others sealed them.
  void add(Epoch epoch);
  bool contains(Epoch epoch) const { return epochs_.contains(epoch); }

  // For the disk, together with the epochs that may be spent before the next write.
  std::string encode(Epoch latest, Epoch until_next) const;
  // None if it is damaged.
  static SpentEpochs decode(std::string_view stored);

 private:
  Ranges epochs_;
};

}  // namespace tallymesh::verdict
