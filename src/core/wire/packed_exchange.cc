#include "wire/packed_exchange.h"

#include "base/codec.h"
#include "base/limits.h"
#include "wire/signed.h"

namespace tallymesh::wire {
namespace {

constexpr size_t kPackedSignature = 64;
constexpr int kFewestRouters = 3;
constexpr int kMostIntervals = 8;
constexpr int kMostBins = 13;
constexpr uint8_t kSawFull = 32;
constexpr uint8_t kFirstKeys = 64;
constexpr uint8_t kShortAfter = 128;
static_assert((kMostIntervals + 1) * (kMostBins + 1) <= UINT8_MAX);

// A Summary on the stack: a fresh block of the heap would miss the cache.
class ScratchSummary {
 public:
  pb::Summary& says() { return *says_; }

 private:
  alignas(8) std::array<char, 2048> memory_;
  google::protobuf::Arena arena_{memory_.data(), memory_.size()};
  pb::Summary* says_ = google::protobuf::Arena::CreateMessage<pb::Summary>(&arena_);
};

bool has_usual_shape(const pb::Summary& says) {
  return says.route_size() >= kFewestRouters && std::cmp_less_equal(says.route_size(), limits::kLongestSegment) &&
         says.intervals() >= 1 && says.intervals() <= kMostIntervals && says.has_sent() && says.has_arrived();
}

// Clears what it has written.
void pack_count(Buffer& out, pb::Summary::Count& count) {
  const int bins = count.packets_size();
  const int intervals = count.by_interval_size();
  if (bins > kMostBins || intervals > kMostIntervals || count.sums_size() != (intervals > 0 ? bins : 0))
    return out.push_back(0);
  out.push_back((kMostIntervals + 1) * bins + intervals);
  for (const uint32_t packets : count.packets()) put_varint(out, packets);
  for (const uint32_t packets : count.by_interval()) put_varint(out, packets);
  for (const uint32_t sum : count.sums()) put(out, sum);
  count.clear_packets();
  count.clear_by_interval();
  count.clear_sums();
}

void unpack_count(Reader& reader, pb::Summary::Count& count) {
  const auto sizes = reader.get<uint8_t>();
  const int bins = sizes / (kMostIntervals + 1);
  const int intervals = sizes % (kMostIntervals + 1);
  for (int bin = 0; bin < bins; ++bin) count.add_packets(reader.varint());
  for (int interval = 0; interval < intervals; ++interval) count.add_by_interval(reader.varint());
  for (int bin = 0; intervals > 0 && bin < bins; ++bin) count.add_sums(reader.get<uint32_t>());
}

// Likewise.
void pack_heading(Buffer& out, pb::Summary& says) {
  const bool has_first_keys =
      says.generations_size() == says.route_size() && std::ranges::count(says.generations(), 1U) == says.route_size();
  const bool is_short = says.after().size() == 1;
  out.push_back((says.route_size() - kFewestRouters) | (says.intervals() - 1) << 2 | (says.saw_full() ? kSawFull : 0) |
                (has_first_keys ? kFirstKeys : 0) | (is_short ? kShortAfter : 0));
  for (const uint32_t router : says.route()) put_varint(out, router);
  put(out, says.first());
  if (is_short) append(out, as_bytes(says.after()));
  if (is_short) says.clear_after();
  if (has_first_keys) says.clear_generations();
  says.clear_route();
  says.clear_first();
  says.clear_intervals();
  says.clear_saw_full();
}

void unpack_heading(Reader& reader, pb::Summary& says) {
  const auto shape = reader.get<uint8_t>();
  for (int place = 0; place < kFewestRouters + shape % 4; ++place) {
    says.add_route(reader.varint());
    if (shape & kFirstKeys) says.add_generations(1);
  }
  says.set_first(reader.get<uint32_t>());
  says.set_intervals(1 + (shape >> 2) % kMostIntervals);
  says.set_saw_full(shape & kSawFull);
  if (shape & kShortAfter) says.mutable_after()->assign(as_text(reader.take(1)));
}

}  // namespace

void pack(pb::Exchange& message) {
  const pb::Signed& envelope = message.summary();
  ScratchSummary scratch;
  pb::Summary& says = scratch.says();
  if (envelope.signature().size() != kPackedSignature || !parse_exact(says, as_bytes(envelope.body())) ||
      !has_usual_shape(says)) {
    return;
  }
  Buffer out;
  out.reserve(kPackedSignature + sizeof(uint64_t) + envelope.body().size());
  append(out, as_bytes(envelope.signature()));
  put(out, message.tag());
  pack_heading(out, says);
  pack_count(out, *says.mutable_sent());
  pack_count(out, *says.mutable_arrived());
  if (says.sent().ByteSizeLong() == 0) says.clear_sent();
  if (says.arrived().ByteSizeLong() == 0) says.clear_arrived();
  message.mutable_packed()->assign(as_text(out));
  says.AppendToString(message.mutable_packed());
  message.clear_summary();
  message.clear_tag();
}

bool unpack(pb::Exchange& message) {
  if (message.packed().empty()) return true;
  Reader reader(as_bytes(message.packed()));
  pb::Signed& envelope = *message.mutable_summary();
  envelope.mutable_signature()->assign(as_text(reader.take(kPackedSignature)));
  message.set_tag(reader.get<uint64_t>());
  ScratchSummary scratch;
  pb::Summary& says = scratch.says();
  unpack_heading(reader, says);
  unpack_count(reader, *says.mutable_sent());
  unpack_count(reader, *says.mutable_arrived());
  if (!reader.rest().empty()) {
    pb::Summary rest;
    if (!parse(rest, reader.rest())) return false;
    says.MergeFrom(rest);
  }
  says.SerializeToString(envelope.mutable_body());
  message.clear_packed();
  return reader.ok();
}

}  // namespace tallymesh::wire
