#include "lab/progress.h"

#include <fmt/format.h>

#include <algorithm>

namespace tallymesh::lab {

std::string describe(const Cue& cue, const scenario::Topology& topology) {
  const std::string what = fmt::format("{}{}", cue.begins ? "" : "end of ", name_of(cue.event.kind));
  if (cue.is(scenario::Event::Kind::kSurge))
    return fmt::format("{}: {} x {}", what, cue.event.customer, cue.event.factor);
  std::string text = fmt::format("{}: {}", what, fmt::join(topology.names(cue.targets.routers), ", "));
  if (cue.is(scenario::Event::Kind::kAttack) && cue.begins) {
    const attack::Attack& attack = cue.event.attack;
    text += fmt::format(" ({} {:g}% of {}, cover: {})", attack::kActionNames[static_cast<size_t>(attack.action)],
                        100 * attack.rate, attack.customer.empty() ? "all transit" : attack.customer,
                        attack::kCoverNames[static_cast<size_t>(attack.cover)]);
  }
  return text;
}

void Progress::say(double now, const std::string& text) const {
  const std::string when = started_at_ == 0 || now < started_at_ ? "" : fmt::format("{:.2f} s", now - started_at_);
  out_ << fmt::format("{:>9}  {}\n", when, text) << std::flush;
}

void Progress::note_exclusion(double now, RouterId router, const std::string& id) {
  if (exclusions_.insert(id).second) say(now, fmt::format("{} (first at {})", id, setup_.name_of(router)));
}

void Progress::note_traffic(double now, Endpoints::Sum added) {
  total_.sent += added.sent;
  total_.delivered += added.delivered;
  if (now < next_summary_) return;
  next_summary_ += summary_period();
  say(now, fmt::format("so far streams sent {} packets, and {} have arrived", total_.sent, total_.delivered));
}

double Progress::summary_period() const { return std::clamp(seconds(setup_.scenario().duration) / 6, 5.0, 60.0); }

}  // namespace tallymesh::lab
