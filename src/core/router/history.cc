#include "router/history.h"

#include <fmt/format.h>

#include "routing/islands.h"

namespace tallymesh {
namespace {

// Before the operator is told. Routers that start together take some seconds to meet. In a closed island, another
// router may be able to begin the history, and its word has to come round.
constexpr Duration kPatienceWithRouters = 20s;
constexpr Duration kPatienceWhenClosed = 2 * limits::kDelta * 1s;

constexpr Epoch kLongestRestart = 10;

constexpr size_t kMostNamedInAlarm = 10;
constexpr size_t kMostNamedInStatus = 64;

bool has_long_sealed_nothing(const verdict::SpentEpochs& spent, Epoch now) {
  const auto is_recent = [&](const auto& range) {
    return std::abs(static_cast<int64_t>(range.to) - 1 - now) <= kLongestRestart;
  };
  return !spent.empty() && std::ranges::none_of(spent.own(), is_recent);
}

}  // namespace

void History::load(const std::map<std::string, std::string>& stored) {
  set_f_in_doubt(ledger_.f() > self_.certificate.max_compromised);
  set_was_absent(ledger_.is_whole() && has_long_sealed_nothing(verdict::Ledger::spent_in(stored), clock_.epoch()));
}

void History::on_restore() {
  ledger_.on_restore();
  set_was_absent(false);
  is_resumed_ = has_run_ = false;
  surveyed_.reset();
  level_at_.reset();
  waiting_since_.reset();
  alarmed_.clear();
}

void History::poll() {
  has_run_ |= is_known();
  if (f_alarm_at_ && clock_.now() >= *f_alarm_at_) {
    f_alarm_at_.reset();
    journal_.note("alarm", fmt::format("it keeps max_compromised at {}{}, as it has no certificate of {}: start those "
                                       "routers, or take them out of the mesh file",
                                       ledger_.f(), is_known() ? "" : " and seals nothing", in_words(uncertified_)));
  }
  if (ledger_.has_history()) return weigh_absence();
  if (is_resumed_) return ledger_sync_.gain_history();
  if (!surveys_.due(clock_.now())) return;
  if (surveyed_ != revision()) survey();
  if (!waiting_since_) waiting_since_ = clock_.now();
  obstacle_ = find_obstacle();
  if (obstacle_ != Obstacle::kNone) return alarm_if_overdue();
  if (clock_.now() >= level_at_) ledger_sync_.gain_history();
}

// It has forgotten nothing, and so seals. But its neighbours may have sealed verdicts while it was away, and lost them
// since. The head count proves nothing, but without it one router that is never installed would make this last.
void History::weigh_absence() {
  if (!was_absent_) return;
  if (surveys_.due(clock_.now()) && surveyed_ != revision()) survey();
  if (ledger_sync_.has_met_history() || 2 * joined_ > self_.certificate.mesh_size) set_was_absent(false);
}

void History::set_was_absent(bool was_absent) {
  was_absent_ = was_absent;
  ledger_sync_.withhold_history(was_absent_ || is_f_in_doubt_);
}

// A router that keeps coming and going keeps the island from closing, and must not put off the alarm too.
void History::alarm_if_overdue() {
  const Instant due =
      level_at_ ? *level_at_ + kPatienceWhenClosed : waiting_since_.value_or(clock_.now()) + kPatienceWithRouters;
  if (clock_.now() >= due && alarmed_.insert(obstacle_).second) journal_.note("alarm", alarm_for(obstacle_));
}

// The news of a link can overtake the records that crossed it, so the island must stay closed until those are here.
void History::survey() {
  surveyed_ = revision();
  const std::vector<RouterId> island = routing::joined_to(topology_, self_.id());
  away_ = awaited([&](RouterId router) { return std::ranges::binary_search(island, router); });
  if (std::exchange(joined_, island.size()) != island.size() || !away_.empty()) level_at_.reset();
  if (away_.empty() && !level_at_)
    level_at_ = clock_.now() + limits::kDelta * 1s + routing::crossing_time(topology_, self_.id());
}

// A router whose key is dead has nothing to tell, though those behind it may.
std::vector<RouterId> History::awaited(const std::function<bool(RouterId)>& is_here) const {
  std::vector<RouterId> routers = routing::certified_from(topology_, self_.id());
  std::erase_if(routers, [&](RouterId router) {
    const wire::Certificate* certificate = topology_.certificate(router);
    return is_here(router) || (certificate && ledger_.excluded().is_dead_key(router, certificate->generation));
  });
  return routers;
}

History::Obstacle History::find_obstacle() const {
  if (!away_.empty()) return Obstacle::kRoutersAway;
  // One gateway could close a site, by showing its certificate from before the site was linked.
  if (2 * joined_ <= self_.certificate.mesh_size) return Obstacle::kTooFew;
  // Empty disks look alike, whether the mesh is new or they were lost. Only the operator can tell.
  const int64_t founded = self_.certificate.founded;
  const bool may_be_new = founded == 0 || std::abs(founded - clock_.epoch()) < limits::kFoundingTime;
  if (!ledger_.had_history() && !may_be_new) return Obstacle::kEmptyDisk;
  // If every disk and every clock has gone back, nothing else shows that these seconds have been sealed before.
  const bool is_on_time = clock_.is_wall_synchronised() && std::chrono::abs(clock_.adjusted()) <= limits::kDelta * 1s;
  return requires_ntp_ && !is_on_time ? Obstacle::kClock : Obstacle::kNone;
}

std::string History::alarm_for(Obstacle obstacle) const {
  constexpr std::string_view kState = "it forwards, but may lack verdicts, and neither seals nor answers";
  switch (obstacle) {
    case Obstacle::kRoutersAway:
      return fmt::format("{}: it cannot reach {}, which may hold some. Bring them back, or run `tally resume`", kState,
                         in_words(away_));
    case Obstacle::kTooFew:
      return fmt::format(
          "{}: certified links join it to {} of about {} routers. Link it to the rest, or run `tally resume`", kState,
          joined_, self_.certificate.mesh_size);
    case Obstacle::kEmptyDisk:
      return fmt::format(
          "{}: its disk is empty, and no router has kept the ledger. If the mesh is new, or the ledger is lost for "
          "good, run `tally resume`",
          kState);
    case Obstacle::kClock:
    case Obstacle::kNone:
      break;
  }
  return fmt::format(
      "{}: no router has stayed up, and this host's clock is not synchronised, or not with the mesh's. Check the "
      "time, and run `tally resume`; hosts without NTP need `require_ntp: false`",
      kState);
}

std::string History::in_words(std::span<const RouterId> routers) const {
  std::string words;
  for (const RouterId router : routers.first(std::min(routers.size(), kMostNamedInAlarm)))
    words += (words.empty() ? "" : ", ") + topology_.name_of(router);
  if (routers.size() > kMostNamedInAlarm) words += fmt::format(" and {} more", routers.size() - kMostNamedInAlarm);
  return words;
}

std::vector<std::string> History::waits_for() const {
  const std::span<const RouterId> routers = ledger_.has_history() ? uncertified_ : away_;
  std::vector<std::string> names;
  for (const RouterId router : routers.first(std::min(routers.size(), kMostNamedInStatus)))
    names.push_back(topology_.name_of(router));
  return names;
}

std::string History::resume(bool despite_partition) {
  survey();
  const size_t all = std::max<size_t>(joined_ + away_.size(), self_.certificate.mesh_size);
  if (!despite_partition && 2 * joined_ <= all) {
    return fmt::format(
        "it reaches only {} of about {} routers, and the rest may be running, with verdicts that it lacks; resume a "
        "router on the larger side, or take the risk with --despite-partition",
        joined_, all);
  }
  is_resumed_ = true;
  journal_.note("resumed", fmt::format("by the operator, with {} of about {} routers{}", joined_, all,
                                       away_.empty() ? "" : ", and without " + in_words(away_)));
  return {};
}

// While the operator changes f, one router at a time, all judge by the highest in any certificate. So they agree, and a
// router that keeps an old certificate cannot make conviction easier.
const wire::Certificate* History::review_f() {
  const wire::Certificate* highest = &self_.certificate;
  for (size_t id = 0; id < topology_.size() && highest->max_compromised < topology_.highest_f_seen(); ++id) {
    const wire::Certificate* other = topology_.certificate(wire::router_id(id));
    if (other && other->max_compromised > highest->max_compromised &&
        !ledger_.excluded().is_dead_key(other->id, other->generation))
      highest = other;
  }
  return weigh_f(highest->max_compromised) && highest->max_compromised != ledger_.f() ? highest : nullptr;
}

// A lower f needs a map with every router's certificate, since the higher may be in one that is missing.
bool History::weigh_f(size_t f) {
  if (f >= ledger_.f()) {
    uncertified_.clear();
    certificates_seen_.reset();
  } else if (std::exchange(certificates_seen_, topology_.certificates_seen()) != topology_.certificates_seen()) {
    uncertified_ = awaited([&](RouterId router) { return topology_.certificate(router) != nullptr; });
  }
  set_f_in_doubt(!uncertified_.empty());
  return !is_f_in_doubt_;
}

// A neighbour with an empty disk would take the history, and seal by the lower f.
void History::set_f_in_doubt(bool is_in_doubt) {
  if (std::exchange(is_f_in_doubt_, is_in_doubt) == is_in_doubt) return;
  ledger_sync_.withhold_history(was_absent_ || is_f_in_doubt_);
  f_alarm_at_ = is_in_doubt ? std::optional(clock_.now() + kPatienceWithRouters) : std::nullopt;
}

}  // namespace tallymesh
