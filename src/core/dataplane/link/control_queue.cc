#include "dataplane/link/control_queue.h"

#include <algorithm>

namespace tallymesh::link {
namespace {

size_t shared(const Route& a, const Route& b) { return std::ranges::mismatch(a, b).in1 - a.begin(); }

}  // namespace

ControlQueue::Lines::iterator ControlQueue::take_turn() {
  for (Route way;;) {
    Route& resume_at = resume_at_.try_emplace(way, way).first->second;
    auto turn = lines_.lower_bound(resume_at);
    if (turn == lines_.end() || shared(turn->first, way) < way.size()) turn = lines_.lower_bound(way);
    resume_at = way;
    if (turn->first == way) {
      resume_at.push_back(RouterId{0});
      return turn;
    }
    way.push_back(turn->first[way.size()]);
    resume_at.push_back(static_cast<RouterId>(number(way.back()) + 1));
    if (lines_.size() == 1 && turn->second.messages.size() == 1) return turn;  // its further turns would go with it
  }
}

// With the turns of each way that then has no line left.
void ControlQueue::erase(Lines::iterator line) {
  Route way = line->first;
  const auto after = lines_.erase(line);
  const size_t kept = std::max(after == lines_.end() ? 0 : shared(after->first, way),
                               after == lines_.begin() ? 0 : shared(std::prev(after)->first, way));
  for (; way.size() > kept; way.pop_back()) resume_at_.erase(way);
}

}  // namespace tallymesh::link
