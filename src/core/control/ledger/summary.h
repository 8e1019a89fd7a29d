// The contradiction between a segment's two ends. Between correct routers, what arrives is a subset of what was sent:
// audit/exchange.h says why, whatever the clocks, delays, loss or restarts.
#pragma once

#include "wire/certificate.h"

namespace tallymesh::verdict {

// A summary, with the exact bytes that were signed.
struct Summary {
  pb::Summary says;
  pb::Signed envelope;

  // Does not check the signature. Empty unless it names a segment, and a key for each of its routers.
  static std::optional<Summary> read(const pb::Signed& envelope);
  // The same, into the memory that this one has. After a failure it is good only for another try.
  bool read_anew(const pb::Signed& other);
  bool is_signed_by(const wire::Certificate& certificate) const;

  // The signer first.
  Route route() const;
  uint32_t generation(size_t position) const { return says.generations(static_cast<int>(position)); }
  bool is_answer() const { return !says.after().empty(); }
};

// It was made for this opening, by the segment's other end, about the same intervals and keys.
bool answers(const Summary& answer, const Summary& opening);

// Whether what arrived can be a part of what was sent.
bool is_subset(const pb::Summary::Count& arrived, const pb::Summary::Count& sent);

// The segment that must hold a faulty router, in the direction of its packets.
std::optional<Route> contradict(const Summary& opening, const Summary& answer);

}  // namespace tallymesh::verdict
