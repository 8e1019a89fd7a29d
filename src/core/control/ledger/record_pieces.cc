#include "control/ledger/record_pieces.h"

#include <utility>

namespace tallymesh::verdict {
namespace {

constexpr size_t kLargestInOnePiece = limits::kLargestMessage - limits::kLargestCertificate;
// One for every two of f + 2 routers, which is the most that segments of three can need. One message holds about as
// many.
constexpr size_t kMostPieces = (limits::kHighestF + 2) * (limits::kHighestF + 1) / 2;
constexpr size_t kFramingBytes = 128;  // round a signed body

static_assert((limits::kHighestF + 1) * (limits::kLongestSegment * (limits::kLargestCertificate + kFramingBytes) +
                                         2 * (limits::kLargestBody + kFramingBytes)) <
              limits::kLargestRecord);

}  // namespace

bool RecordPieces::can_carry(const pb::Record& record) {
  const bool may_be_cut = record.has_finding() && std::cmp_less_equal(record.finding().accusations_size(), kMostPieces);
  return record.ByteSizeLong() <= (may_be_cut ? limits::kLargestRecord : kLargestInOnePiece);
}

pb::Control RecordPieces::begin(const pb::Record& record) {
  pb::Control message;
  *message.mutable_record() = record;
  if (record.ByteSizeLong() <= kLargestInOnePiece || !record.has_finding()) return message;
  message.mutable_record()->mutable_finding()->clear_accusations();
  outgoing_.push_back(message);  // a copy, which keeps no memory for what was cleared
  for (int place = record.finding().accusations_size() - 1; place >= 0; --place)
    *outgoing_.emplace_back().mutable_record()->mutable_piece() = record.finding().accusations(place);
  return next();
}

pb::Control RecordPieces::next() {
  pb::Control message = std::move(outgoing_.back());
  outgoing_.pop_back();
  return message;
}

bool RecordPieces::add(const pb::Accusation& piece) {
  incoming_bytes_ += incoming_.emplace_back(piece).ByteSizeLong();
  if (incoming_.size() <= kMostPieces && incoming_bytes_ <= limits::kLargestRecord) return true;
  incoming_.clear();
  incoming_bytes_ = 0;
  return false;
}

void RecordPieces::join(pb::Record& record) {
  if (!record.has_finding() || !record.finding().accusations().empty()) return;
  for (pb::Accusation& piece : std::exchange(incoming_, {}))
    *record.mutable_finding()->add_accusations() = std::move(piece);
  incoming_bytes_ = 0;
}

}  // namespace tallymesh::verdict
