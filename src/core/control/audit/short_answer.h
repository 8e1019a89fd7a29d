// A third of an answer only repeats its opening: that one's hash, and the counts of each direction that lost nothing.
// The end that opened still holds those, so they do not travel. It restores the very bytes that were signed, and the
// tag and the signature are of those. In place of the hash, `after` holds one byte, with a bit for each list left out.
#pragma once

#include "control/ledger/summary.h"

namespace tallymesh::audit {

std::string short_body(pb::Summary answer, const pb::Summary& opening);

inline bool is_short(const verdict::Summary& answer) { return answer.says.after().size() == 1; }

void restore(verdict::Summary& answer, const verdict::Summary& opening);

}  // namespace tallymesh::audit
