// Whether a segment lost packets that nothing explains. Only its upstream end judges that, as only it knows what it
// dropped itself. This proves nothing to a third party, so it leads to `lossy` and never to blame.
#pragma once

#include <numeric>

#include "wire/certificate.h"

namespace tallymesh::audit {

struct Passage {
  const pb::Summary::Count& sent;
  const pb::Summary::Count& arrived;
  uint64_t doomed;      // as in tally::Count
  uint64_t overflowed;  // in queues that may have been full
};

inline uint64_t packets_in(const pb::Summary::Count& count) {
  return std::accumulate(count.packets().begin(), count.packets().end(), uint64_t{0});
}

// No correct queue drops a reserved packet, so overflow does not explain one.
inline bool is_strike(const Passage& passage) {
  return packets_in(passage.sent) > packets_in(passage.arrived) + passage.doomed + passage.overflowed ||
         passage.sent.reserved() > passage.arrived.reserved() + passage.doomed;
}

}  // namespace tallymesh::audit
