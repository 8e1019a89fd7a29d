// Between a record that blames and the file that proves it to an outsider, both ways: docs/reference/evidence.md.
#pragma once

#include "control/ledger/record.h"

namespace tallymesh::verdict {

pb::Evidence evidence_of(const Record& record);

// Empty unless it is well formed, and its accusations are about the routers that it names. It proves its verdict if
// the result is_true() by most_compromised().
std::optional<Record> finding_in(const pb::Evidence& evidence);

// The f by which the file is judged.
uint32_t most_compromised(const pb::Evidence& evidence);

}  // namespace tallymesh::verdict
