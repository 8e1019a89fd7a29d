#include "control/sync/history.h"

#include <fmt/format.h>

#include "control/routing/partitions.h"

namespace tallymesh {
namespace {

// Before the operator is told. Routers that start together take some seconds to meet. In a closed partition, a router
// with a history is about to vouch, and its word has to come round.
constexpr Duration kPatienceWithRouters = 20s;
constexpr Duration kPatienceWhenClosed = 2 * limits::kDelta * 1s;

// A router that starts beside a liar doubts for delta, once it has heard a correct neighbour.
constexpr Duration kPatienceWithRefusals = limits::kDelta * 1s + 2s;

constexpr std::string_view kWaitingState = "it forwards, but may lack verdicts, and neither seals nor answers";

constexpr size_t kMostNamedInAlarm = 10;

}  // namespace

void History::load(const std::map<std::string, std::string>& stored) {
  set_f_in_doubt(ledger_.f() > self_.certificate.max_compromised);
  refusals_.load(stored);
  size_.load(stored);
  on_absence();
}

void History::on_absence() {
  absence_.begin(ledger_.has_history());
  forget_survey();
  tell_standing();
}

void History::on_restore() {
  ledger_.on_restore();
  is_resumed_ = owes_resume_ = has_run_ = lacks_only_forgeries_ = false;
  waiting_since_.reset();
  has_alarmed_ = false;
  on_absence();
}

void History::hear_neighbors() {
  const bool is_vouched_for = absence_.lasts() && refusals_.has_voucher();
  refusals_.poll(absence_.lasts() && !is_vouched_for, has_heard_all());
  if (is_vouched_for && !refusals_.may_lack_verdicts()) catch_up();
  tell_standing();
}

void History::catch_up() {
  absence_.end();
  if (!ledger_.has_history()) ledger_.set_has_history();
  tell_standing();
}

// While f is in doubt, a neighbour with an empty disk would take the history, and seal by the lower one.
void History::tell_standing() {
  if (!ledger_.has_history()) return ledger_sync_.set_standing(pb::Control::NO_HISTORY);
  const bool may_lack_any = absence_.lasts() || refusals_.may_lack_verdicts() || is_f_in_doubt_;
  ledger_sync_.set_standing(may_lack_any ? pb::Control::OWN_HISTORY : pb::Control::VOUCHES);
}

void History::poll() {
  has_run_ |= is_known();
  if (size_reviews_.due(clock_.now())) size_.poll();
  if (f_alarm_at_ && clock_.now() >= *f_alarm_at_) {
    f_alarm_at_.reset();
    event_writer_.note("alarm",
                       fmt::format("it keeps max_compromised at {}{}, as it has no certificate of {}: start those "
                                   "routers, or take them out of the mesh file",
                                   ledger_.f(), is_known() ? "" : " and seals nothing", in_words(uncertified_)));
  }
  if (std::exchange(owes_resume_, false)) {
    refusals_.overrule();
    catch_up();
  }
  alarm_of_refusals();
  if (refusals_.may_lack_verdicts() ? !refusals_.senders().empty() : !absence_.lasts()) return forget_survey();
  if (!surveys_.due(clock_.now())) return;
  if (surveyed_ != revision()) survey();
  if (ledger_.has_history()) {
    if (absence_.lasts() && (has_heard_all() || absence_.has_heard_most_histories(partition_, mesh_size()))) catch_up();
    return;
  }
  if (lacks_only_forgeries_ && is_partition_rid_of_forgeries()) {
    refusals_.overrule();
    ledger_.set_has_history();
    return on_absence();  // as any whole store, it may not vouch yet
  }
  if (!refusals_.may_lack_verdicts()) alarm_if_overdue();
}

// A router that has yet to restart still seals by them, and a neighbour that has restarted refuses its records. A
// doubt that those have left must not end just because their senders are cut off.
bool History::is_partition_rid_of_forgeries() {
  const auto is_here = [&](const auto& link) { return std::ranges::binary_search(partition_, link.first); };
  if (!unrefused_at_ || std::ranges::any_of(topology_.refused(), is_here))
    unrefused_at_ = clock_.now() + limits::kDelta * 1s + routing::crossing_time(topology_, self_.id());
  return clock_.now() >= *unrefused_at_ && (!refusals_.may_lack_verdicts() || 2 * partition_.size() > mesh_size());
}

std::vector<RouterId> History::behind_refusals() const {
  const std::set<RouterId>& senders = refusals_.senders();
  return senders.empty() ? refusals_.blockers() : std::vector(senders.begin(), senders.end());
}

void History::alarm_of_refusals() {
  if (!refusals_.may_lack_verdicts()) return refusal_alarm_at_.reset();
  if (!refusal_alarm_at_) refusal_alarm_at_ = clock_.now() + kPatienceWithRefusals;
  if (clock_.now() < *refusal_alarm_at_) return;
  refusal_alarm_at_ = Instant::max();
  const std::string routers = in_words(behind_refusals());
  const bool is_own = !refusals_.senders().empty() || routers.empty();
  event_writer_.note("alarm",
                     fmt::format("{}: {} refused records{} for want of the operator's signature. Give {} the latest "
                                 "operator.pub and reload, after `tally key keep` if another alarm asks for that. "
                                 "If the records are forged, run `tally resume`",
                                 kWaitingState, is_own ? "it" : routers,
                                 refusals_.senders().empty() ? "" : " from " + routers, is_own ? "it" : routers));
}

// A router that keeps coming and going keeps the partition from closing, and must not put off the alarm too.
void History::alarm_if_overdue() {
  if (!waiting_since_) waiting_since_ = clock_.now();
  const Instant due = level_at_ ? *level_at_ + kPatienceWhenClosed : *waiting_since_ + kPatienceWithRouters;
  if (clock_.now() < due || std::exchange(has_alarmed_, true)) return;
  const std::string why = away_.empty() ? "no router has stayed up, or the mesh is new. Check the time"
                                        : fmt::format(
                                              "it cannot reach {}, which may hold some. Bring them back. If "
                                              "none has stayed up, check the time",
                                              in_words(away_));
  event_writer_.note("alarm", fmt::format("{}: {}, and run `tally resume` on one router", kWaitingState, why));
}

// The news of a link can overtake the records that crossed it, so the partition must stay closed until those are here.
void History::survey() {
  surveyed_ = revision();
  const std::vector<RouterId> partition = routing::joined_to(topology_, self_.id());
  away_ = awaited([&](RouterId router) { return std::ranges::binary_search(partition, router); });
  if (partition_ != partition) unrefused_at_.reset();
  if (std::exchange(partition_, partition) != partition || !away_.empty()) level_at_.reset();
  if (away_.empty() && !level_at_)
    level_at_ = clock_.now() + limits::kDelta * 1s + routing::crossing_time(topology_, self_.id());
}

void History::forget_survey() {
  surveyed_.reset();
  unrefused_at_.reset();
  level_at_.reset();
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

std::string History::in_words(std::span<const RouterId> routers) const {
  std::string words;
  for (const RouterId router : routers.first(std::min(routers.size(), kMostNamedInAlarm)))
    words += (words.empty() ? "" : ", ") + topology_.name_of(router);
  if (routers.size() > kMostNamedInAlarm) words += fmt::format(" and {} more", routers.size() - kMostNamedInAlarm);
  return words;
}

std::vector<std::string> History::waits_for() const {
  std::vector<RouterId> routers = refusals_.may_lack_verdicts() ? behind_refusals() : std::vector<RouterId>();
  if (routers.empty()) routers = ledger_.has_history() && !refusals_.may_lack_verdicts() ? uncertified_ : away_;
  std::vector<std::string> names;
  names.reserve(routers.size());
  for (const RouterId router : routers) names.push_back(topology_.name_of(router));
  return names;
}

// The size in certificates may be that of an earlier mesh, so only the mesh file can show that those away are few.
std::string History::why_unsure_of_majority(std::optional<size_t> listed) const {
  const size_t joined = partition_.size();
  const size_t all = listed ? std::max(*listed, joined + away_.size()) : mesh_size();
  if (2 * joined <= all) {
    return fmt::format(
        "it reaches only {} of {}{} routers, and the rest may be running, with verdicts that it lacks; resume a router "
        "on the larger side",
        joined, listed ? "" : "about ", all);
  }
  if (listed || away_.empty()) return {};
  return fmt::format(
      "it reaches {} routers but not {}, and cannot tell whether that is most of the mesh; name the latest mesh file "
      "with --size-from",
      joined, in_words(away_));
}

std::string History::resume(bool despite_partition, std::optional<size_t> listed) {
  size_.poll();
  survey();
  if (ledger_.has_evidence_against(self_.id()) && !despite_partition)
    return "it is convicted, so no other router takes its word; resume another, or only this one with "
           "--despite-partition";
  if (const std::string why = why_unsure_of_majority(listed); !why.empty() && !despite_partition)
    return why + ", or take the risk with --despite-partition";
  is_resumed_ = owes_resume_ = true;
  event_writer_.note(
      "resumed", fmt::format("by the operator, with {} of {}{} routers{}", partition_.size(), listed ? "" : "about ",
                             listed.value_or(mesh_size()), away_.empty() ? "" : ", and without " + in_words(away_)));
  return {};
}

// While the operator changes f, one router at a time, all judge by the highest in any certificate. So they agree, and a
// router that keeps an old certificate cannot make conviction easier. That of a removed router is passed round for
// as long as any router stays up, and does not count.
const wire::Certificate* History::review_f() {
  const wire::Certificate* highest = &self_.certificate;
  for (size_t id = 0; id < topology_.size() && highest->max_compromised < topology_.highest_f_seen(); ++id) {
    const wire::Certificate* other = topology_.certificate(wire::router_id(id));
    if (other && other->max_compromised > highest->max_compromised &&
        !ledger_.excluded().is_dead_key(other->id, other->generation) && is_linked(other->id))
      highest = other;
  }
  return weigh_f(highest->max_compromised) && highest->max_compromised != ledger_.f() ? highest : nullptr;
}

bool History::is_linked(RouterId router) {
  if (std::exchange(linked_as_of_, topology_.certificates_seen()) != topology_.certificates_seen())
    linked_ = routing::certified_from(topology_, self_.id());
  return std::ranges::binary_search(linked_, router);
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

void History::set_f_in_doubt(bool is_in_doubt) {
  if (std::exchange(is_f_in_doubt_, is_in_doubt) == is_in_doubt) return;
  tell_standing();
  f_alarm_at_ = is_in_doubt ? std::optional(clock_.now() + kPatienceWithRouters) : std::nullopt;
}

}  // namespace tallymesh
