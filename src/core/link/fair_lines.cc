#include "link/fair_lines.h"

#include "wire/datagram.h"

namespace tallymesh::link {
namespace {

bool is_expedited(const FairLines::Waiting& waiting) { return waiting.origin.traffic_class == wire::Class::kExpedited; }
bool is_protected(const FairLines::Waiting& waiting) { return waiting.origin.traffic_class == wire::Class::kProtected; }

// Of a victims' line. Together they weigh as much as all other lines, so an ingress that lies gains half a link at
// most.
uint64_t protected_weight(const auto& busy) {
  const size_t lines = std::ranges::count_if(busy, [](const auto* line) { return is_protected(line->frames.front()); });
  return std::max<size_t>((busy.size() - lines) / std::max<size_t>(lines, 1), 1);
}

// The router that it passed so many hops before this one, or its ingress if it has not come so far.
RouterId came_by(const FairLines::Waiting& waiting, size_t hops_back) {
  if (hops_back >= waiting.origin.hops) return waiting.origin.router;
  Reader reader(waiting.frame);
  return wire::RouteView::read(reader, wire::FrameKind::kPacket).value()[waiting.origin.hops - hops_back];
}

}  // namespace

// Reports have lines of their own: no summary counts them, so they must not be a way to use up another's share.
uint32_t FairLines::key_of(Origin origin, Bytes frame) {
  return 3 * number(origin.router) + (origin.traffic_class == wire::Class::kProtected ? 2 : wire::is_packet(frame));
}

bool FairLines::has_line(Origin origin, Bytes frame) const {
  const auto line = lines_.find(key_of(origin, frame));
  return line != lines_.end() && !line->second->frames.empty();
}

FairLines::Waiting& FairLines::add(Instant now, Origin origin, Bytes frame, size_t load) {
  std::unique_ptr<Line>& known = lines_[key_of(origin, frame)];
  if (!known) known = std::make_unique<Line>();
  Line& line = *known;
  if (line.frames.empty()) {
    line.turn = std::exchange(line.era, era_) == era_ ? std::max(line.turn, turn_) : turn_;
    busy_.push_back(&line);
  }
  if (spare_.empty()) spare_.emplace_back();
  line.frames.splice(line.frames.end(), spare_, spare_.begin());
  Waiting& waiting = line.frames.back();
  waiting.frame.assign(frame.begin(), frame.end());
  waiting.origin = origin;
  waiting.load = load;
  waiting.since = now;
  if (!line.expedited && is_expedited(waiting)) line.expedited = std::prev(line.frames.end());
  line.load += load;
  load_ += load;
  return waiting;
}

FairLines::Served FairLines::serve(size_t room) {
  if (busy_.empty()) return {};
  // Kept frames go first, one from each line in turn. All floors together are half of the link.
  const auto rank = [](const Line* one) { return std::pair(!one->frames.front().origin.is_kept, one->turn); };
  Line& line = **std::ranges::min_element(busy_, {}, rank);
  const auto next = line.expedited.value_or(line.frames.begin());
  if (wire::kFrameOverhead + next->frame.size() > room) return {};
  if (!next->origin.is_kept) turn_ = line.turn;
  line.turn += next->origin.is_kept + (is_protected(*next) ? next->load / protected_weight(busy_) : next->load);
  return {&remove(line, next), &line.codel, line.frames.empty()};
}

void FairLines::refund(const Waiting& waiting) {
  if (!is_protected(waiting)) lines_.at(key_of(waiting.origin, waiting.frame))->turn -= waiting.load;
}

const FairLines::Waiting* FairLines::drop() {
  if (load_ == 0) return nullptr;
  const uint64_t weight = protected_weight(busy_);
  Line& line = **std::ranges::max_element(busy_, {}, [&](const Line* one) {
    const uint64_t ahead = one->load - one->frames.back().load;
    return one->load ? one->turn + (is_protected(one->frames.front()) ? ahead / weight : ahead) + 1 : 0;
  });
  Rivals rivals = rivals_in(line);
  // A few small frames show no flood: the busiest branch would merely be that of the largest.
  if (static_cast<double>(rivals.size()) > limits::kFewPackets || 2 * line.load > limits::kLeastStanding)
    keep_busiest_branch(rivals);
  return &remove(line, draw(std::move(rivals)));
}

// The oldest, as in FQ-CoDel: what stays then waits less, and a large frame is no likelier to go for having caused the
// drop.
FairLines::Rivals FairLines::rivals_in(Line& line) {
  Rivals first;
  for (auto at = line.frames.begin(); at != line.frames.end() && first.size() < limits::kDropRivals; ++at) {
    if (at->load > 0) first.push_back(at);
  }
  return first;
}

// Any router can send in an ingress's name, but not by the way that the real packets come, as it is on every route that
// it sends by. So where the rivals' ways part, looking back from here, the one that brought most bytes gives way.
void FairLines::keep_busiest_branch(Rivals& rivals) {
  const size_t farthest = std::ranges::max(rivals, {}, [](auto frame) { return frame->origin.hops; })->origin.hops;
  for (size_t back = 1; back < farthest; ++back) {
    absl::InlinedVector<std::pair<uint64_t, RouterId>, limits::kDropRivals> ways;
    for (const Frames::iterator frame : rivals) {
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

// Were it always the first frame that goes, of flows in step one would bear all the loss. So the first few draw
// lots. A frame's lot is the same in every draw, and secret, so that no sender can choose it. Expedited frames go last.
FairLines::Frames::iterator FairLines::draw(Rivals rivals) const {
  const auto ordinary_end = std::remove_if(rivals.begin(), rivals.end(), [](auto at) { return is_expedited(*at); });
  if (ordinary_end != rivals.begin()) rivals.erase(ordinary_end, rivals.end());
  const auto lot = [&](Frames::iterator at) {
    return lots_(Bytes(at->frame).first(std::min(at->frame.size(), wire::packet_overhead(wire::kMaxRoute))));
  };
  return std::ranges::max(std::span(rivals).first(std::min(rivals.size(), limits::kDropRivals / 4)), {}, lot);
}

FairLines::Waiting& FairLines::remove(Line& line, Frames::iterator which) {
  if (line.expedited == which) {
    const auto next = std::find_if(std::next(which), line.frames.end(), is_expedited);
    line.expedited = next == line.frames.end() ? std::nullopt : std::optional(next);
  }
  spare_.splice(spare_.begin(), line.frames, which);
  line.load -= which->load;
  load_ -= which->load;
  if (line.frames.empty()) std::erase(busy_, &line);
  return *which;
}

}  // namespace tallymesh::link
