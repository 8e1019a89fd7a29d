// Evidence put into words. It is only read here, not verified: that is tally-verify's job, which shares no code with
// us.
#pragma once

#include "cli/incident/accounts.h"

namespace tallymesh::incident {

// For each accusation, one sentence for each statement or summary.
std::vector<Names> testimony_in(const pb::Evidence& evidence);

Names signers_of(const pb::Evidence& evidence);

// The mesh's f, as the certificates in the evidence state it.
uint32_t most_compromised(const pb::Evidence& evidence);

}  // namespace tallymesh::incident
