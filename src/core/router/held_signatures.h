// The operator's list of what a retired key has signed may have gaps, as when it was made from a backup. No verdict may
// fall by that, so a router also keeps the signatures that its own ledger took in while that key was good.
#pragma once

#include "verdict/ledger.h"

namespace tallymesh {

wire::OperatorKey keeping_stored(const wire::OperatorKey& key, const std::map<std::string, std::string>& stored);
wire::OperatorKey keeping_held(const wire::OperatorKey& key, const verdict::Ledger& ledger);

// The ids of the pardons, and of the blame in force, that this key alone would prove to nobody else.
std::set<std::string> left_out_by(const wire::OperatorKey& key, const verdict::Ledger& ledger);

}  // namespace tallymesh
