// When this router complains of a source. Agreement depends on none of that: only the sealing going on
// does. And what it seals meanwhile.
#include "control/ledger/ledger.h"

namespace tallymesh::verdict {
namespace {

constexpr Epoch kOneLapse = limits::kDelta + 1;  // the seconds for which weigh_lateness() sees one late record
constexpr Epoch kRenewal = 5 * kOneLapse;        // before complaints end, so that the next ones come in time

}  // namespace

Complaints Ledger::coming_complaints() const {
  return {records_, excluded_, f(), next_epoch(), next_epoch() + kRenewal};
}

// A late source says nothing about the others. Two routers that leave out the same sources, among them all that were
// late at either, hold the same records of the rest. That needs no complaint, so no liar can put it off.
void Ledger::seal_the_rest(Epoch due) {
  Sources left_out = late_for(due);
  if (left_out.contains(Source())) return;  // such a record can replace any source's, and no router can make many
  left_out.merge(due_complaints_.in_doubt(due, {}));  // their records may be held back somewhere
  left_out.insert(deferred_.begin(), deferred_.end());
  if (left_out != std::exchange(rest_lacks_, left_out) || rest_digest_.empty())
    rest_digest_ = ExcludedSet(records_, f(), due, left_out).digest();
  listener_.on_sealed_without(due, rest_digest_, left_out);
}

// Of the open epochs up to `latest`. Late records may spoil them one by one, or come seldom and reach far back.
bool Ledger::are_too_many_spoilt(Epoch latest, const Sources& doubted) {
  if (doubted.empty()) return false;
  const Epoch counted = std::exchange(last_spoilt_, latest);
  bool are_too_many = !late_seconds_.take(clock_.now());
  for (Epoch epoch = latest; epoch > oldest_open() && epoch != counted; --epoch) {
    const auto is_doubted = [&](const Source& source) { return doubted.contains(source); };
    if (epoch < latest && std::ranges::none_of(late_for(epoch), is_doubted)) break;
    are_too_many |= !spoilt_.take(clock_.now());
  }
  return are_too_many;
}

// Once a second. It looks at an epoch that is far from due, as a complaint saves only those that have yet to begin.
// A partition's end makes any number of sources late at once, and that is no reason to complain.
void Ledger::weigh_lateness() {
  const Epoch now = clock_.epoch();
  const Epoch epoch = now - limits::kDelta;
  if (!may_seal(epoch)) return;
  const Sources late = late_for(epoch);
  if (late.empty() && epoch >= complaints_end_) return;
  const Complaints standing(records_, excluded_, f(), epoch, epoch);
  const Sources doubted = standing.in_doubt(epoch, late);
  const bool is_costly = are_too_many_spoilt(epoch, doubted);
  std::erase_if(lateness_, [&](const auto& one) { return now - one.second.last > complaint_life(f()); });
  Sources suspects = doubted;
  std::ranges::copy_if(late, std::inserter(suspects, suspects.end()),
                       [&](const Source& source) { return standing.defers(source); });
  suspects.erase(Source());
  if (suspects.empty()) return;
  const Complaints coming = coming_complaints();
  for (const Source& source : suspects) {
    Lateness& lateness = lateness_[source];
    if (now - std::exchange(lateness.last, now) > kRenewal || coming.is_settled(source)) lateness.unanswered = 0;
    lateness.epochs.push_back(now);
    while (now - lateness.epochs.front() > complaint_life(f())) lateness.epochs.pop_front();
    const size_t forgiven = kOneLapse * (1 + standing.count_borne_out(source));
    const bool is_habit = lateness.epochs.size() > forgiven && is_costly;
    if (coming.is_settled(source) || (!is_habit && doubted.contains(source))) continue;
    if (is_called(lateness.unanswered++ / 2)) complain(source);
  }
}

// All routers see the same trouble, and must not all speak. The first 2f + 1 are enough if they are within reach, and
// twice as many are called in each further round.
bool Ledger::is_called(size_t round) const { return number(self_.id()) < (2 * f() + 1) << std::min<size_t>(round, 16); }

void Ledger::complain(const Source& source) {
  if (const Complaints coming = coming_complaints(); !coming.is_settled(source)) complain(source, next_epoch(), coming);
}

// The complaint is dated back, as what is held back may count for any open epoch.
bool Ledger::may_hold_back(const Source& source, size_t round) {
  for (const ExcludedSet* excluded : {&closed_, &excluded_}) {  // a pardon may lie between them
    const Complaints standing(records_, *excluded, f(), oldest_open(), next_epoch() + limits::kDelta);
    if (standing.is_settled(source)) continue;
    if (is_called(round)) complain(source, oldest_open(), standing);
    return false;
  }
  if (is_called(0)) complain(source);
  return true;
}

void Ledger::complain(const Source& source, Epoch from, const Complaints& known) {
  const auto is_being_written = [&](const Pending& one) {
    return one.record.author() == self_.id() && one.record.complains_of == source;
  };
  if (known.holds(self_.id(), source) || known.is_discredited({self_.id()}) || source == Source{self_.id()} ||
      std::ranges::any_of(pending_, is_being_written)) {
    return;
  }
  for (size_t index = kFirstComplaintSlot; index < kFirstComplaintSlot + limits::kComplaintSlots; ++index) {
    const std::vector<const Record*> earlier = versions_in(index);
    if (!earlier.empty() && earlier.back()->epoch + complaint_life(f()) > from) continue;
    sign({.since = from, .slot = index, .complains_of = source}, {});
    return;
  }
}

}  // namespace tallymesh::verdict
