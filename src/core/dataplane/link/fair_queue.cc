#include "dataplane/link/fair_queue.h"

#include <cmath>

#include "base/invariant.h"
#include "base/prefetch.h"
#include "wire/datagram.h"
#include "wire/packed_report.h"

namespace tallymesh::link {
namespace {

constexpr uint64_t kDeepQueue = 32 << 10;  // dozens of frames: in a shorter one, chance decides who loses
constexpr uint64_t kRecentBytes = 8 * kDeepQueue;
constexpr uint32_t kRecentOffers = 24'000;  // bytes: a second or two of a thin link
constexpr uint64_t kModestBurst = limits::kLeastStanding;
constexpr double kModestWeight = 8;  // for each share that waits: more than any victim can weigh

bool is_expedited(const FairQueue::Waiting& waiting) { return waiting.origin.traffic_class == wire::Class::kExpedited; }

uint64_t weighed(uint64_t bytes, double weight) {
  if (weight == 1) return bytes;
  return static_cast<uint64_t>(std::ceil(static_cast<double>(bytes) / weight));
}

// Reports have had their budget before they count as data, and anyone can send them. So they give way as to victims.
uint64_t cost_of(uint64_t bytes, const Origin& origin, double weight) {
  return origin.is_report ? limits::kVictimsWeight * bytes : weighed(bytes, weight);
}

// For each of so many lines, beside other shares that weigh `rest` together.
double weight_beside(double rest, double lines) {
  return std::max(1.0, rest * std::min(limits::kOneClaimant, limits::kAllClaimants / std::max(lines, 1.0)));
}

// The router that it passed so many hops before this one, or the one where it began if it has not come so far.
RouterId came_by(const FairQueue::Waiting& waiting, size_t hops_back) {
  if (hops_back >= waiting.origin.hops) return waiting.origin.router;
  Reader reader(waiting.frame);
  if (!waiting.origin.is_report)
    return wire::RouteView::read(reader, wire::FrameKind::kPacket).value()[waiting.origin.hops - hops_back];
  // The two ends of this link, which a packed report leaves out, are not asked for.
  const bool is_packed = wire::is_packed_report(waiting.frame);
  const wire::SmallFrame unpacked = is_packed ? wire::unpack_report(waiting.frame, {}, {}) : wire::SmallFrame();
  const wire::RouteView route = wire::Report::route_of(is_packed ? Bytes(unpacked) : waiting.frame).value();
  return route[route.size() - waiting.origin.hops + hops_back];
}

}  // namespace

void FairQueue::prefetch() const {
  for (const Share* share : busy_) prefetch_memory(*share);
  for (const Share* share : busy_) {
    for (const Line& line : share->lines) line.frames.prefetch();
  }
}

// All reports have one share. No summary counts them, so a liar could use the names of hundreds of egresses, and send
// them by every neighbour of ours. What comes straight from its ingress cannot be an impostor's, and so is kept apart.
uint32_t FairQueue::key_of(Origin origin) {
  return origin.is_report ? 0 : 1 + 2 * number(origin.router) + (origin.hops > 1);
}

FairQueue::Kind FairQueue::kind_of(const Origin& origin) {
  if (origin.traffic_class != wire::Class::kProtected) return kOthers;
  return origin.is_rescued ? kRescued : kClaimed;
}

bool FairQueue::has_line(const Origin& origin) const {
  const auto share = shares_.find(key_of(origin));
  return share != shares_.end() && !share->second->lines[kind_of(origin)].frames.empty();
}

FairQueue::Waiting& FairQueue::add(Instant /*now*/, const Origin& origin, Bytes frame, size_t load) {
  std::unique_ptr<Share>& known = shares_[key_of(origin)];
  if (!known) known = std::make_unique<Share>();
  Share& share = *known;
  if (std::exchange(share.era, era_) != era_) {
    share.turn = turn_;
    for (Line& line : share.lines) line.turn = share.line_turn;
  }
  if (share.empty()) {
    share.turn = std::max(share.turn, turn_);
    busy_.push_back(&share);
  }
  Line& line = share.lines[kind_of(origin)];
  if (line.frames.empty()) line.turn = std::max(line.turn, share.line_turn);
  Waiting& waiting = room_.add(origin, frame);
  waiting.load = load;
  line.frames.push_back(waiting);
  if (!line.expedited && is_expedited(waiting)) line.expedited = &waiting;
  line.load += load;
  load_ += load;
  if (!origin.is_report) {
    fade(share);
    share.asked += load;
  }
  return waiting;
}

void FairQueue::count_offer(const Origin& origin, size_t load) {
  Share& share = *shares_.at(key_of(origin));
  share.excess = std::min(excess_of(share) + load, 2 * kModestBurst);
  share.offered_at = served_ever_;
  auto& offered = share.offered;
  offered[kind_of(origin)] += static_cast<uint32_t>(load);
  if (offered[kOthers] + offered[kClaimed] + offered[kRescued] < kRecentOffers) return;
  for (uint32_t& bytes : offered) bytes /= 2;
}

// Kept frames and probes go first, one from each ingress in turn. Guaranteed rates and a budget bound them.
bool FairQueue::Line::is_due(uint64_t sent) const {
  return !frames.empty() && (frames.first->load == 0 || frames.first->stale_after < sent);
}

bool FairQueue::Share::empty() const {
  return std::ranges::all_of(lines, [](const Line& line) { return line.frames.empty(); });
}

bool FairQueue::Share::is_due(uint64_t sent) const {
  return std::ranges::any_of(lines, [&](const Line& line) { return line.is_due(sent); });
}

uint64_t FairQueue::within_share(Kind kind, uint64_t cost) {
  return kind == kOthers ? limits::kVictimsWeight * cost : cost;
}

// The claimed never weigh less than ordinary packets.
uint64_t FairQueue::Share::turns_for(Kind kind, uint64_t cost) const {
  if (kind != kClaimed || offered[kRescued] <= offered[kClaimed]) return within_share(kind, cost);
  return std::min(cost * offered[kRescued] / (offered[kClaimed] + 1), within_share(kOthers, cost));
}

FairQueue::Kind FairQueue::Share::next_to_serve(uint64_t sent) const {
  return std::ranges::min(std::array{kRescued, kClaimed, kOthers}, {}, [&](Kind kind) {
    return std::tuple(lines[kind].frames.empty(), !lines[kind].is_due(sent), lines[kind].turn);
  });
}

FairQueue::Kind FairQueue::Share::next_to_lose(const Weights& weights) const {
  return std::ranges::max(std::array{kOthers, kClaimed, kRescued}, {}, [&](Kind kind) {
    const Line& line = lines[kind];
    return line.load > 0 ? line.turn + within_share(kind, weighed(line.load, weights[kind])) : 0;
  });
}

// One more than the turn that its last frame would get, or 0 if it has none to lose.
uint64_t FairQueue::Share::last_turn(const Weights& weights) const {
  const Kind loser = lines[kClaimed].load + lines[kRescued].load > 0 ? next_to_lose(weights) : kOthers;
  if (lines[loser].load == 0) return 0;
  uint64_t last = turn + 1;
  for (const Kind kind : {kOthers, kClaimed, kRescued}) {
    if (lines[kind].load == 0) continue;
    const Waiting& newest = *lines[kind].frames.last;
    last += cost_of(lines[kind].load - (kind == loser ? newest.load : 0), newest.origin, weights[kind]);
  }
  return last;
}

// The rescued are weighed against the claimed too, whose number has no bound in a long overload.
FairQueue::Weights FairQueue::weights() const {
  double claimed = 0;
  double rescued = 0;
  for (const Share* share : busy_) {
    if (share->lines[kRescued].load > 0) {
      ++rescued;
    } else if (share->lines[kClaimed].load > 0) {
      ++claimed;
    }
  }
  const double rest = static_cast<double>(busy_.size()) - 1;
  const double weight = weight_beside(rest, claimed);
  const double rescue = weight_beside(rest + claimed * (weight - 1), rescued);
  return {1, weight, are_the_rescued_short() ? limits::kVictimsWeight * rescue : rescue};
}

FairQueue::Weights FairQueue::weights_of(const Share& share, Weights common) const {
  if (is_modest(share)) {
    common.fill(kModestWeight * static_cast<double>(busy_.size()));
    return common;
  }
  if (is_short(share)) common[kClaimed] *= limits::kVictimsWeight;
  return common;
}

// Weights see only the shares that wait. Many ingresses that seldom have to can take most of a link.
// So victims are short while they have had less than their part of late.
bool FairQueue::is_below(uint64_t theirs, double part, uint64_t rest) {
  return static_cast<double>(theirs) < part * static_cast<double>(rest);
}

// CoDel drops from a wide link's queue long before it is deep. Only the few frames of a narrow one are left to chance.
bool FairQueue::are_the_rescued_short() const {
  return (is_wide_ || load_ > kDeepQueue) &&
         is_below(served_[kRescued], limits::kOneClaimant, served_[kClaimed] + served_[kOthers]);
}

// On a thin link too. Else a large flow would bear all of a slight overload, though only the small ones can move.
bool FairQueue::is_short(const Share& claimant) const {
  return is_below(served_[kRescued] + faded(claimant, claimant.served_claimed), limits::kOneClaimant,
                  served_[kOthers]) &&
         is_below(served_[kRescued] + served_[kClaimed], limits::kAllClaimants, served_[kOthers]);
}

// It asks for no more than an equal part of the link, and there are claims that would take from that. A thin link
// remembers half a minute, for which every newcomer would go first. So there it must be modest at present too.
bool FairQueue::is_modest(const Share& share) const {
  const uint64_t victims = served_[kClaimed] + served_[kRescued];
  return victims > 0 && share.asked > 0 && excess_of(share) <= kModestBurst &&
         faded(share, share.asked) * askers() <= victims + served_[kOthers];
}

uint64_t FairQueue::excess_of(const Share& share) const {
  if (share.excess == 0) return 0;
  return share.excess - std::min(share.excess, (served_ever_ - share.offered_at) / askers());
}

uint64_t FairQueue::faded(const Share& share, uint64_t bytes) const {
  return bytes >> std::min<uint64_t>(halvings_ - share.halvings, 63);
}

void FairQueue::fade(Share& share) {
  if (share.halvings == halvings_) return;
  share.served_claimed = faded(share, share.served_claimed);
  share.asked = faded(share, share.asked);
  share.halvings = halvings_;
  ++askers_[0];
}

// With all else of their ingress, which could otherwise take a part for each of its lines.
void FairQueue::count_served(Share& share, uint64_t load) {
  const Kind kind = share.lines[kRescued].load > 0 ? kRescued : share.lines[kClaimed].load > 0 ? kClaimed : kOthers;
  served_[kind] += load;
  served_ever_ += load;
  if (kind == kClaimed) {
    fade(share);
    share.served_claimed += load;
  }
  if (served_[kRescued] + served_[kClaimed] + served_[kOthers] < kRecentBytes) return;
  for (uint64_t& bytes : served_) bytes /= 2;
  ++halvings_;
  askers_ = {0, askers_[0]};
}

FairQueue::Served FairQueue::serve(size_t room, uint64_t sent) {
  if (busy_.empty()) return {};
  Share& share =
      **std::ranges::min_element(busy_, {}, [&](const Share* one) { return std::pair(!one->is_due(sent), one->turn); });
  const Kind kind = share.next_to_serve(sent);
  Line& line = share.lines[kind];
  // What won the line its turn must leave, or expedited frames would ride on it for ever.
  Waiting* next = line.is_due(sent) || !line.expedited ? line.frames.first : line.expedited;
  if (wire::framed_size(next->frame, next->origin.metadata) > room) return {};
  if (line.is_due(sent)) {
    share.turn += next->origin.is_kept;
  } else {
    turn_ = share.turn;
    share.line_turn = line.turn;
  }
  if (next->stale_after >= sent) {
    const uint64_t cost =
        cost_of(next->load, next->origin, weights_of(share, kind == kOthers ? Weights{1, 1, 1} : weights())[kind]);
    share.turn += cost;
    line.turn += share.turns_for(kind, cost);
  }
  count_served(share, next->load);
  return {&remove(share, line, next), &line.codel, line.frames.empty()};
}

const FairQueue::Waiting* FairQueue::drop() {
  if (load_ == 0) return nullptr;
  const Weights common = weights();
  Share& share =
      **std::ranges::max_element(busy_, {}, [&](const Share* one) { return one->last_turn(weights_of(*one, common)); });
  const Kind kind = share.next_to_lose(weights_of(share, common));
  Rivals rivals = rivals_in(share.lines[kind]);
  uint64_t load = share.lines[kind].load;
  // An impostor may fill both lines of victims, and must not get a part of each.
  if (Line& other = share.lines[kind == kClaimed ? kRescued : kClaimed]; kind != kOthers && other.load > 0) {
    const Rivals more = rivals_in(other);
    rivals.resize(std::min(rivals.size(), limits::kDropRivals / 2));
    std::copy_n(more.begin(), std::min(more.size(), limits::kDropRivals / 2), std::back_inserter(rivals));
    load += other.load;
  }
  // A few small frames show no flood: the busiest branch would merely be that of the largest.
  if (static_cast<double>(rivals.size()) > limits::kFewPackets || 2 * load > limits::kLeastStanding)
    keep_busiest_branch(rivals);
  const Kind loser = kind_of(rivals.front()->origin);
  rivals.erase(std::ranges::find_if(rivals, [&](auto at) { return kind_of(at->origin) != loser; }), rivals.end());
  return &remove(share, share.lines[loser], draw(std::move(rivals)));
}

// The oldest, as in FQ-CoDel: what stays then waits less, and a large frame is no likelier to go for having caused the
// drop.
FairQueue::Rivals FairQueue::rivals_in(Line& line) {
  Rivals first;
  for (Waiting* at = line.frames.first; at && first.size() < limits::kDropRivals; at = at->after) {
    if (at->load > 0) first.push_back(at);
  }
  return first;
}

// Any router can send in an ingress's name, but not by the way that the real packets come, as it is on every route that
// it sends by. So where the rivals' ways part, looking back from here, the one that brought most bytes gives way.
void FairQueue::keep_busiest_branch(Rivals& rivals) {
  const size_t farthest = std::ranges::max(rivals, {}, [](auto frame) { return frame->origin.hops; })->origin.hops;
  for (size_t back = 1; back < farthest; ++back) {
    absl::InlinedVector<std::pair<uint64_t, RouterId>, limits::kDropRivals> ways;
    for (const Waiting* frame : rivals) {
      const RouterId way = came_by(*frame, back);
      const auto known = std::ranges::find(ways, way, &std::pair<uint64_t, RouterId>::second);
      (known == ways.end() ? ways.emplace_back(0, way) : *known).first += frame->load;
    }
    if (ways.size() == 1) continue;
    const auto is_spared = [&, busiest = std::ranges::max(ways).second](auto frame) {
      return came_by(*frame, back) != busiest;
    };
    rivals.erase(std::remove_if(rivals.begin(), rivals.end(), is_spared), rivals.end());
  }
}

// The rank that is well below their mean. So customers of like size share a loss, and the largest never starves.
// A line of a few frames has no such balance: there the largest would lose all, so nobody is spared.
double FairQueue::spared_below(const Rivals& rivals) {
  double bytes = 0;
  double ranks = 0;
  for (const Waiting* frame : rivals) {
    bytes += frame->load;
    ranks += frame->load * frame->origin.rank;
  }
  return bytes > limits::kLeastStanding ? ranks / bytes - 1 : 0;
}

// Were it always the first frame that goes, of flows in step one would bear all the loss. So the first few draw
// lots. A frame's lot is the same in every draw, and secret, so that no sender can choose it. Expedited frames go last,
// and those of small customers and flows just before. The drop-eligible go first, and by that an ingress tells a full
// queue from a dropper: see steer/drop_order.h.
Waiting* FairQueue::draw(Rivals rivals) const {
  const auto spare = [&](auto is_spared) {
    const auto end = std::remove_if(rivals.begin(), rivals.end(), [&](auto at) { return is_spared(*at); });
    if (end != rivals.begin()) rivals.erase(end, rivals.end());
  };
  spare(is_expedited);
  spare([below = spared_below(rivals)](const Waiting& one) { return one.origin.rank < below; });
  spare([](const Waiting& one) { return !one.origin.is_drop_eligible; });
  const auto lot = [&](Waiting* at) {
    if (at->lot == 0) at->lot = lots_(wire::telling_start(at->frame));
    return at->lot;
  };
  return std::ranges::max(std::span(rivals).first(std::min(rivals.size(), limits::kDropRivals / 4)), {}, lot);
}

FairQueue::Waiting& FairQueue::remove(Share& share, Line& line, Waiting* which) {
  while (line.expedited && (line.expedited == which || !is_expedited(*line.expedited)))
    line.expedited = line.expedited->after;
  line.frames.remove(*which);
  room_.remove(*which);
  line.frames.prefetch();
  line.load -= which->load;
  load_ -= which->load;
  INVARIANT(!line.frames.empty() || line.load == 0);
  if (share.empty()) std::erase(busy_, &share);
  return *which;
}

}  // namespace tallymesh::link
