#include "link/fair_lines.h"

#include "crypto/fast.h"
#include "wire/packet.h"

namespace tallymesh::link {
namespace {

constexpr size_t kFewestRivals = 4;

// Drawn from the packet's header, which is the same at every hop. So a flow that one queue has thinned keeps the
// packets that the next will spare too, and loses what its worst link takes instead of something at each.
uint64_t lot_of(const FairLines::Waiting& waiting) {
  static const crypto::ShortMac hash{crypto::Secret()};
  const Bytes frame = waiting.frame;
  const size_t routers = frame.empty() ? 0 : frame[0] % wire::kOngoing;
  return hash(frame.first(std::min(frame.size(), wire::packet_overhead(routers))));
}

// The router that it passed so many hops before this one, or none if that is the ingress or lies before it.
std::optional<RouterId> came_by(const FairLines::Waiting& waiting, size_t hops_back) {
  if (hops_back >= waiting.hops) return std::nullopt;
  Reader reader(waiting.frame);
  return wire::RouteView::read(reader, wire::FrameKind::kPacket).value()[waiting.hops - hops_back];
}

}  // namespace

void FairLines::add(Instant now, Origin origin, Bytes frame, size_t data_bytes, size_t load) {
  Line& line = line_of(origin);
  if (spare_.empty()) spare_.emplace_back();
  line.frames.splice(line.frames.end(), spare_, spare_.begin());
  Waiting& waiting = line.frames.back();
  waiting.frame.assign(frame.begin(), frame.end());
  waiting.data_bytes = data_bytes;
  waiting.load = load;
  waiting.hops = origin.hops;
  waiting.since = now;
  line.since = line.frames.front().since;
  line.last_turn = line.first_turn + line.load * origin.price();
  line.load += load;
  load_ += load;
  if (origin.ongoing) ongoing_load_ += load;
}

FairLines::Line& FairLines::line_of(Origin origin) {
  if (const auto line = std::ranges::find(lines_, origin, &Line::origin); line != lines_.end()) return *line;
  return lines_.emplace_back(Line{origin, std::max(turn_, next_turns_[origin.key()])});
}

// A frame that has waited for a whole queue's time goes out of turn, which bounds the delay. Its line still pays.
const FairLines::Waiting& FairLines::serve(Instant now) {
  Line& fairest = *std::ranges::min_element(lines_, {}, &Line::first_turn);
  Line& oldest = *std::ranges::min_element(lines_, {}, &Line::since);
  turn_ = fairest.first_turn;
  Line& line = now - oldest.since > limits::kQueueTime ? oldest : fairest;
  line.first_turn += line.frames.front().load * line.origin.price();
  return remove(line, line.frames.begin());
}

const FairLines::Waiting* FairLines::drop(uint64_t reserve) {
  for (const bool spares_ongoing : {false, true}) {
    const auto claim = [&](const Line& line) {
      return line.load == 0 || (spares_ongoing && line.origin.ongoing) ? 0 : line.last_turn + 1;
    };
    const auto line = std::ranges::max_element(lines_, {}, claim);
    if (line == lines_.end() || claim(*line) == 0) break;
    Rivals rivals = rivals_in(*line);
    // By the largest, or only small ones could ever be dropped from a thin link.
    const auto largest = std::ranges::max(rivals, {}, [](Frames::iterator frame) { return frame->load; });
    if (line->origin.ongoing && ongoing_load_ - largest->load < reserve) continue;
    keep_busiest_branch(rivals);
    return &remove(*line, std::ranges::max(rivals, {}, [](Frames::iterator frame) { return lot_of(*frame); }));
  }
  return nullptr;
}

// Were it always the last frame that goes, of flows in step the last would bear all the loss. So it draws lots with
// those that came with it, and with the few before.
FairLines::Rivals FairLines::rivals_in(Line& line) {
  Rivals last;
  for (auto at = line.frames.end(); at != line.frames.begin() && last.size() < kMostRivals;) {
    if ((--at)->load == 0) continue;
    if (last.size() >= kFewestRivals && at->since != last[0]->since) break;
    last.push_back(at);
  }
  return last;
}

// Any router can send in an ingress's name, but not by the way that the real packets come, as it is on every route that
// it sends by. So where the rivals' ways part, looking back from here, the one that brought most of them gives way.
void FairLines::keep_busiest_branch(Rivals& rivals) {
  const size_t farthest = std::ranges::max(rivals, {}, [](Frames::iterator frame) { return frame->hops; })->hops;
  for (size_t back = 1; back < farthest; ++back) {
    absl::InlinedVector<std::optional<RouterId>, kMostRivals> ways;
    for (const Frames::iterator frame : rivals) ways.push_back(came_by(*frame, back));
    const auto brought = [&](std::optional<RouterId> way) { return std::ranges::count(ways, way); };
    const auto most = brought(std::ranges::max(ways, {}, brought));
    const auto is_spared = [&](Frames::iterator frame) { return brought(came_by(*frame, back)) < most; };
    rivals.erase(std::remove_if(rivals.begin(), rivals.end(), is_spared), rivals.end());
  }
}

const FairLines::Waiting& FairLines::remove(Line& line, Frames::iterator which) {
  spare_.splice(spare_.begin(), line.frames, which);
  line.load -= which->load;
  load_ -= which->load;
  if (line.origin.ongoing) ongoing_load_ -= which->load;
  if (line.frames.empty()) {
    next_turns_[line.origin.key()] = line.first_turn;
    lines_.erase(lines_.begin() + (&line - lines_.data()));
  } else {
    line.since = line.frames.front().since;
    line.last_turn = line.first_turn + (line.load - line.frames.back().load) * line.origin.price();
  }
  return *which;
}

void FairLines::forgive() {
  if (!next_turns_.empty()) next_turns_.clear();
}

}  // namespace tallymesh::link
