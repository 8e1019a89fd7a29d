// How the ledger gets from accusations to convictions.
#include "control/ledger/ledger.h"
#include "control/ledger/naming.h"
#include "control/ledger/record_pieces.h"

namespace tallymesh::verdict {
namespace {

Segments segments_of(const std::vector<const Record*>& records) {
  Segments segments;
  for (const Record* record : records) segments.push_back(route_of(record->parties));
  return segments;
}

}  // namespace

bool Ledger::accuse(const pb::Signed& opening, const pb::Signed& answer) {
  pb::Record record;
  record.set_epoch(next_epoch());
  for (const pb::Signed* summary : {&opening, &answer}) *record.mutable_accusation()->add_summaries() = *summary;
  return complete(record) && submit(record, self_.id()).value_or(Reject::kRepeated) == Reject::kRepeated;
}

bool Ledger::is_upheld(const Record& finding) const {
  if (!finding.convicts_by_witnesses()) return false;
  const auto upholds_it = [&](const Record& pardon) { return upholds(pardon, finding.parties[0]); };
  const auto [first, end] = pardons_among(records_);
  return std::any_of(first, end, [&](const auto& entry) { return upholds_it(entry.second); }) ||
         std::ranges::any_of(pending_, upholds_it, &Pending::record);
}

// With a higher f, liars could have framed the convict. Only the operator can say that they did not.
size_t Ledger::f_for(const Record& record) const {
  return record.certified_f < f() && is_upheld(record) ? record.certified_f : f();
}

// A finding nearly always rests on the very accusations that are here already.
bool Ledger::is_true(const Record& record) const {
  return record.is_true(self_.operator_key, f_for(record), certificates(), [this](const Record& ground) {
    const auto gathered = gathered_.find(ground.key);
    const Record* held = gathered == gathered_.end() ? find(ground.key) : &gathered->second.record;
    return held && held->message->accusation().SerializeAsString() == ground.message->accusation().SerializeAsString();
  });
}

// The disk keeps a finding that falls, as it does at a start with a higher f.
void Ledger::set_f(size_t f) {
  f_ = f;
  store_aside(kFollowedKey, std::to_string(f));
  std::vector<pb::Record> fallen;
  const auto falls = [&](const Record& record) {
    if (record.kind != Record::Kind::kFinding || is_true(record)) return false;
    fallen.push_back(record.message);
    shelve(record);
    return true;
  };
  std::erase_if(records_, [&](const auto& entry) {
    const bool has_fallen = falls(entry.second);
    if (has_fallen) fallen_.insert_or_assign(entry.first, entry.second);
    return has_fallen;
  });
  std::deque<Pending> standing;  // falls() looks at what is pending
  std::ranges::remove_copy_if(pending_, std::back_inserter(standing), falls, &Pending::record);
  pending_ = std::move(standing);
  excluded_ = ExcludedSet(records_, f);
  closed_ = ExcludedSet(records_, f, oldest_open());
  changes_at_ = 0;
  for (const pb::Record& finding : fallen) keep_grounds(finding);
  retry_shelved();
  draw_conclusions();
}

// It will count if f falls, or a pardon upholds it. Nobody would offer it again, and it may be past drawing anew.
void Ledger::shelve(const Record& finding) {
  if (finding.kind != Record::Kind::kFinding || finding.certified_f >= f() ||
      !finding.is_true(self_.operator_key, finding.certified_f, certificates())) {
    return;
  }
  std::vector<const Record*> grounds;
  for (const Record& ground : *finding.grounds) grounds.push_back(&ground);
  if (needed_for(route_of(finding.parties), grounds, finding.highest_f()).size() < grounds.size()) return;
  pb::Record& kept = shelved_.try_emplace(finding.key, finding.message).first->second;
  kept.set_epoch(std::min(kept.epoch(), finding.epoch));
}

void Ledger::retry_shelved() {
  for (const auto& [key, message] : std::exchange(shelved_, {})) {
    const auto finding = Record::read(message);
    if (finding && is_true(*finding)) submit(*finding, self_.id());
    if (!find(key)) shelved_.emplace(key, message);  // one that is void now may yet be upheld
  }
}

// What the accusations prove together becomes a record of its own. Worked out anew from all the accusations, it would
// lapse as soon as they need more than f faulty routers, and a router that came later would never reach it.
// What blame on a part has replaced says no more than that blame's own grounds, and a rogue can make thousands of
// those.
void Ledger::draw_conclusions() {
  std::map<std::string, const Record*> by_key;
  for (const auto& [key, record] : records_) {
    if (!record.blames()) continue;
    if (!excluded_.voids(record) && excluded_.blames_fewer_of(route_of(record.parties))) continue;
    if (record.kind == Record::Kind::kAccusation && !excluded_.voids(record)) by_key.emplace(key, &record);
    for (const Record& ground : *record.grounds) {
      if (excluded_.voids(ground)) continue;
      by_key.emplace(ground.key, &ground);
      if (excluded_.voids(record)) submit(ground, self_.id());
    }
  }
  for (const auto& [key, one] : gathered_) {
    if (!excluded_.voids(one.record) && !excluded_.blames_fewer_of(route_of(one.record.parties)))
      by_key.emplace(key, &one.record);
  }
  std::vector<const Record*> accusations;
  accusations.reserve(by_key.size());
  for (const auto& [key, record] : by_key) accusations.push_back(record);
  const Segments segments = segments_of(accusations);
  const bool were_too_many = std::exchange(are_too_many_faulty_, need_more_than(f(), segments));
  if (are_too_many_faulty_ && !were_too_many) listener_.on_too_many_faulty();
  const auto is_convicted = [this](RouterId router) { return excluded_.is_convicted(router); };
  for (const Route& part : named_parts(segments, f(), is_convicted)) {
    if (excluded_.worst_in(part) >= Verdict::kAccused || has_gathered_on(part)) continue;
    if (conclude(part, needed_for(part, accusations, f())) != Reject::kOutOfWindow) continue;
    // An accusation that cannot take the present certificates must not stand in the way of those that can.
    std::vector<const Record*> renewable = accusations;
    std::erase_if(renewable, [&](const Record* one) {
      pb::Record message = one->message;
      return !complete(message) || !Record::read(message);
    });
    if (renewable.size() < accusations.size() && is_named(part, segments_of(renewable), f()))
      conclude(part, needed_for(part, renewable, f()));
  }
  note_convictions();
  review_lapses();
}

// It prefers the earliest of those that hold the part. Most are not needed, so it tries to drop many at once.
std::vector<const Record*> Ledger::needed_for(const Route& part, std::vector<const Record*> grounds, size_t f) {
  std::ranges::stable_sort(grounds, {}, [&](const Record* ground) {
    return std::pair(!std::ranges::count(ground->parties, part[0], &Record::Party::id), ground->epoch);
  });
  f = lowest_f_naming(part, segments_of(grounds), f).value_or(f);
  const bool are_explained = are_explained_by(f, segments_of(grounds));  // and then so are fewer
  for (auto end = std::ssize(grounds), step = end; end > 0; step = std::min(step, end)) {
    std::vector<const Record*> fewer = grounds;
    fewer.erase(fewer.begin() + end - step, fewer.begin() + end);
    if (is_named(part, segments_of(fewer), f, are_explained)) {
      grounds = std::move(fewer);
      end -= step;
    } else {
      step = step > 1 ? step / 2 : --end;
    }
  }
  return grounds;
}

// After f has been lowered, a finding may not follow by the certificates that its accusations came with. Nobody signs
// those, so it takes the present ones.
bool Ledger::make_verifiable(Record& finding) const {
  if (finding.certified_f <= f() || finding.follows_by(finding.certified_f)) return true;
  pb::Record message = finding.message;
  auto renewed = complete(message) ? Record::read(message) : std::nullopt;
  if (!renewed || renewed->key != finding.key || renewed->certified_f > f() ||
      !renewed->is_true(self_.operator_key, f(), certificates())) {
    return false;
  }
  finding = std::move(*renewed);
  return true;
}

std::optional<Reject> Ledger::conclude(const Route& part, const std::vector<const Record*>& grounds) {
  pb::Record finding;
  for (const Record* ground : grounds) {
    *finding.mutable_finding()->add_accusations() = ground->message->accusation();
    finding.set_epoch(std::max(finding.epoch(), is_gathered(*ground) ? next_epoch() : ground->epoch));
  }
  // A link or segment must be given the way round that one of the accusations has it.
  for (const Route& routers : {part, reversed(part)}) {
    finding.mutable_finding()->clear_routers();
    for (const RouterId router : routers) finding.mutable_finding()->add_routers(number(router));
    if (!RecordPieces::can_carry(finding) && too_large_to_name_.insert(part).second)
      listener_.on_finding_too_large(part, grounds.size());
    if (const auto refusal = submit(finding, self_.id()); refusal != Reject::kMalformed) return refusal;
  }
  return Reject::kMalformed;
}

}  // namespace tallymesh::verdict
