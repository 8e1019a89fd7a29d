// Maps for a Yard, and a conviction that some of their routers then miss.
#pragma once

#include <gtest/gtest.h>

#include "hostile/yard.h"

namespace tallymesh::up_to_date {

// Five routers, and a site of three that hangs on e.
inline constexpr const char* kWithASite = "ab bc cd de ea ac ef fg gh hf";
inline constexpr const char* kWithALeaf = "ab bc cd de ea ac ef fg";
inline constexpr const char* kConviction = "convicted:z";

// By witnesses, and with certificates that only the operator's latest key has signed.
inline void convict(Yard& yard, char router = 'z') {
  for (const uint8_t witness : {20, 21}) {
    pb::Record record = verdict::accusation(witness, router - 'a');
    for (pb::Signed& envelope : *record.mutable_accusation()->mutable_certificates()) {
      pb::Certificate terms = wire::peek<pb::Certificate>(envelope).value();
      terms.set_max_compromised(1);
      envelope = wire::certify(terms, verdict::kOperator);
    }
    yard.say('a', "b", record);
  }
  yard.run(500ms);
  ASSERT_TRUE(yard.holds('c', std::string("convicted:") + router));
}

}  // namespace tallymesh::up_to_date
