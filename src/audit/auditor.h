// Path-segment validation, as in Fatih (Mizrak, Cheng, Marzullo and Savage, 2005): sets, exchange and threshold.
#pragma once

#include "audit/exchange.h"

namespace tallymesh::audit {

struct Auditor {
  explicit Auditor(const Context& shared) : context(shared), sets(context), exchange(context, sets) {}
  Auditor(const Auditor&) = delete;

  Context context;
  FingerprintSets sets;
  Exchange exchange;
};

}  // namespace tallymesh::audit
