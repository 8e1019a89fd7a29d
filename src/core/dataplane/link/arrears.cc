#include "dataplane/link/arrears.h"

#include <utility>

namespace tallymesh::link {
namespace {

constexpr Duration kHarmfulWait = limits::kLate / 2;
constexpr Duration kHopeless = limits::kLate + limits::kAckDelay;  // more than a sound link has in flight
constexpr int kRises = 3;  // a way that has become longer shows in two rounds at most
// Of what the wire carries. Only one that loses over two thirds of everything is sent twice that in repairs.
constexpr double kVainRepairs = 2;
constexpr double kSlowRepairs = 1.0 / 3;
// Behind a filter the datagrams that came had about 200 bytes, and a thousand times as much was sent in repairs. Behind
// policers they had 1,300 or more, unless the packets were small. Then the second figure tells the two apart.
constexpr int64_t kScrapBytes = 512;
constexpr size_t kRepairsPerScrap = 100;
// Of what the wire carries over what arrives whole. More is pieces of trains, which a policer lets through.
constexpr double kMostOverhead = 2;

// With no queue, repairs follow each other quickly, and soon swamp a full wire. Behind one they are slow, and age.
bool repairs_fail(const Round& round, Duration queue) {
  const double share = static_cast<double>(round.repair_bytes) / (round.carried() * seconds(round.length) + 1);
  const bool are_late = round.oldest_wait > kHarmfulWait + 2 * round.round_trip || 2 * round.lost > round.arrived;
  return round.is_losing() && share > (queue > Arrears::kWireQueue && are_late ? kSlowRepairs : kVainRepairs);
}

}  // namespace

void Round::add(const Progress& progress) {
  arrived += progress.arrived;
  arrived_bytes += progress.arrived_bytes;
  largest_arrived = std::max(largest_arrived, progress.largest_arrived);
  lost += progress.lost;
  round_trip = std::min(round_trip, progress.round_trip);
  received_bytes += progress.received_bytes;
  received_in += progress.received_in;
  waiting_bytes = progress.waiting_bytes;
  oldest_wait = std::max(oldest_wait, progress.oldest_wait);
}

double Round::carried() const {
  const double received = received_in > length / 2 ? static_cast<double>(received_bytes) / seconds(received_in) : 0;
  return std::max(received, static_cast<double>(arrived_bytes) / seconds(length));
}

// The second sign is for a round in which a small datagram is repaired too.
bool Round::has_only_scraps() const {
  const bool is_sorted_by_size = largest_arrived < smallest_repair && repair_bytes > arrived_bytes &&
                                 carried() * seconds(length) <= kMostOverhead * static_cast<double>(arrived_bytes);
  const size_t bytes = std::max(received_bytes, arrived_bytes);
  return is_sorted_by_size ||
         (static_cast<int64_t>(bytes) < kScrapBytes * arrived && repair_bytes > kRepairsPerScrap * bytes);
}

// In two rounds, as the end of a short outage looks the same in one.
bool Arrears::falls_behind(const Round& round, Duration queue, Duration rise) {
  const bool fails = repairs_fail(round, queue);
  const bool seems_behind = queue_grows(round, queue, rise) || fails;
  return std::exchange(seemed_behind_, seems_behind) && seems_behind;
}

bool Arrears::queue_grows(const Round& round, Duration queue, Duration rise) {
  usual_ += (round.carried() - usual_) * std::min(1.0, seconds(round.length) / seconds(limits::kLate));
  rises_ = rise > 0s ? rises_ + 1 : 0;
  // Noise also rises a few times in a row, but falls by as much. And one step counts for little, however large.
  climb_ = std::max(climb_ + std::min(rise, kWireQueue), Duration{});
  return rises_ >= kRises && climb_ >= kRises * kWireQueue && queue > kHarmfulWait &&
         static_cast<double>(round.waiting_bytes) > usual_ * seconds(kHopeless);
}

}  // namespace tallymesh::link
