// How this router signs its own verdicts without blame.
#include "base/invariant.h"
#include "control/ledger/branches.h"
#include "control/ledger/ledger.h"

namespace tallymesh::verdict {

// In the order of their rank, with those that are on their way to the disk.
std::vector<const Record*> Ledger::versions_in(size_t slot) const {
  const std::string prefix = slot_key(self_.id(), self_.certificate.generation, slot);
  std::vector<const Record*> versions;
  for (auto at = records_.lower_bound(prefix); at != records_.end() && at->second.slot == prefix; ++at) {
    versions.push_back(&at->second);
  }
  for (const Pending& one : pending_) {
    if (one.record.slot == prefix) versions.push_back(&one.record);
  }
  std::ranges::sort(versions, {}, &Record::key);
  return versions;
}

// Those that no version in their own branch has replaced, the lowest branch first.
std::vector<Declaration> Ledger::verdicts_in(size_t slot) const {
  const std::vector<const Record*> versions = versions_in(slot);
  std::vector<const Record*> standing;
  for (const Record* version : versions) add_standing(standing, *version);
  std::vector<Declaration> verdicts;
  for (size_t index = 0; index < versions.size(); ++index) {
    const Record& version = *versions[index];
    const bool is_highest = index + 1 == versions.size();
    const bool is_replaced = !is_highest && versions[index + 1]->rank.branch == version.rank.branch;
    if (!version.verdict || is_replaced || settled_evictions_.contains(version.key)) continue;
    verdicts.push_back({.segment = route_of(version.parties),
                        .verdict = *version.verdict,
                        .since = version.epoch,
                        .reason = version.detail,
                        .slot = slot,
                        .probation = version.probation,
                        .spared = version.spared,
                        .shift = version.shift,
                        .key = version.key,
                        .is_replaceable = is_highest && is_own(version.rank.branch),
                        .is_evicted = std::ranges::count(standing, &version) == 0});
  }
  return verdicts;
}

// Its highest verdict, if any, with the epoch from which it rests. That counts across branches, as neighbours do. A
// version from before the clocks went back is in the way only when its date is near.
Declaration Ledger::slot(size_t index) const {
  const std::vector<Declaration> verdicts = verdicts_in(index);
  Declaration slot = verdicts.empty() || verdicts.back().is_evicted ? Declaration{.slot = index} : verdicts.back();
  const Epoch lent = index < lent_.size() ? lent_[index] : 0;
  slot.since = lent < next_epoch() + limits::kSlotRest ? lent : 0;
  for (const Record* version : versions_in(index)) {
    if (version->epoch < next_epoch() + limits::kSlotRest) slot.since = std::max(slot.since, version->epoch);
    slot.would_evict = !is_own(version->rank.branch) && version->rank.branch.number + 1 >= limits::kBranches;
  }
  return slot;
}

// The common ones, and those of links that it has used, whether or not they are still certified.
std::set<size_t> Ledger::slots_in_use() const {
  std::set<size_t> numbers;
  for (size_t index = 0; index < limits::kSlots; ++index) numbers.insert(index);
  const std::string prefix = slots_key(self_.id(), self_.certificate.generation);
  const auto note = [&](const Record& record) {
    if (record.slot_number >= kFirstLinkSlot && record.key.starts_with(prefix)) numbers.insert(record.slot_number);
  };
  for (auto at = records_.lower_bound(prefix); at != records_.end() && at->first.starts_with(prefix); ++at)
    note(at->second);
  for (const Pending& one : pending_) note(one.record);
  return numbers;
}

std::vector<Declaration> Ledger::declared() const {
  std::vector<Declaration> declared;
  for (const size_t slot : slots_in_use()) std::ranges::move(verdicts_in(slot), std::back_inserter(declared));
  return declared;
}

// Nobody signs a declaration's certificates, and a pardon may be dated ahead, so neither is enough by itself.
bool Ledger::predates_a_pardon(const Declaration& declaration) const {
  const Record* version = find(declaration.key);
  if (!version) return false;
  const MeshTime signed_at = signing_of(version->epoch, version->shift, clock_).earliest;
  const auto [first, end] = pardons_among(records_);
  return std::any_of(first, end, [&](const auto& one) {
    const Record::Party& renewed = one.second.parties[0];
    const auto party = std::ranges::find(version->parties, renewed.id, &Record::Party::id);
    return party != version->parties.end() && party->generation < renewed.generation &&
           signed_at + kDeclaredAhead <= MeshTime(one.second.epoch * 1s);
  });
}

std::optional<Declaration> Ledger::slot_for(Declaration wanted) const {
  std::set<size_t> numbers = slots_in_use();
  if (wanted.segment[1] != kAnyRouter) numbers.insert(link_slot(wanted.segment[1]));
  std::vector<Declaration> slots;
  slots.reserve(numbers.size());
  for (const size_t index : numbers) slots.push_back(slot(index));
  return place(std::move(wanted), slots, excluded_, f());
}

bool Ledger::declare(Route segment, Verdict verdict, std::string_view reason) {
  if (segment.front() != self_.id()) std::ranges::reverse(segment);
  const Declaration wanted{segment, verdict, next_epoch(), std::string(reason)};
  std::vector<Declaration> obeyed = declared();
  std::erase_if(obeyed, [](const Declaration& one) { return one.is_evicted; });
  if (is_needless(wanted, obeyed, excluded_)) return true;
  const auto placed = slot_for(wanted);
  return placed && sign_verdict(*placed) && (placed->segment == segment || declare(segment, verdict, reason));
}

bool Ledger::has_slot_for(const Route& segment, Verdict verdict) const {
  return slot_for({segment, verdict, next_epoch()}).has_value();
}

bool Ledger::is_link_slot_ready(RouterId neighbor) const {
  const Declaration own = slot(link_slot(neighbor));
  return has_rested(own, next_epoch()) && (own.segment.empty() || excluded_.worst_in(own.segment) >= Verdict::kAccused);
}

bool Ledger::lift(Route segment, bool is_ordered) {
  if (segment.front() != self_.id()) std::ranges::reverse(segment);
  bool is_lifted = true;
  for (const Declaration& one : declared()) {
    if (one.segment == segment) is_lifted &= lift(one, is_ordered);
  }
  return is_lifted;
}

// A router that is catching up may lack later news of an earlier start's verdict, such as a longer probation.
bool Ledger::lift(const Declaration& verdict, bool is_ordered) {
  if (verdict.is_evicted) return settle_eviction(verdict), true;
  const Rank rank = find(verdict.key)->rank;
  // Neighbours object to a slot's third version within one rest, and a lost disk may have cost it a second already.
  const auto is_near = [&](const Record* version) { return version->epoch + limits::kSlotRest > verdict.since; };
  const bool may_hurry = is_ordered && std::ranges::count_if(versions_in(verdict.slot), is_near) < 2;
  return (is_own(rank.branch) || listener_.is_level()) &&
         (has_rested(slot(verdict.slot), next_epoch()) || (may_hurry && borrow_rest())) &&
         sign({.since = next_epoch(), .slot = verdict.slot, .key = verdict.key}, rank);
}

// So the author signs no more in all than its neighbours will relay.
bool Ledger::borrow_rest() {
  for (size_t index = limits::kSlots; index-- > 0;) {
    const Declaration spare = slot(index);
    if (!spare.segment.empty() || !has_rested(spare, next_epoch())) continue;
    lent_[index] = next_epoch();
    return true;
  }
  return false;
}

bool Ledger::renew(Declaration verdict) {
  verdict.since = next_epoch();
  if (verdict.is_evicted || !has_rested(slot(verdict.slot), verdict.since)) return false;
  const auto placed = slot_for(verdict);
  return placed && placed->segment == verdict.segment && sign_verdict(*placed);
}

void Ledger::declare_again() {
  for (const Declaration& one : declared()) {
    if (one.is_evicted && declare(one.segment, one.verdict, one.reason)) settle_eviction(one);
  }
  std::erase_if(old_lossy_links_, [&](const auto& entry) {
    const bool is_declared = declare({self_.id(), entry.second}, Verdict::kLossy, "it was lossy before the upgrade");
    if (is_declared) store_aside(entry.first, "");
    return is_declared;
  });
}

void Ledger::settle_eviction(const Declaration& verdict) {
  settled_evictions_.insert(verdict.key);
  changes_at_ = 0;  // so that it is pruned
}

bool Ledger::is_to_be_declared_again(const Record& version) const {
  if (version.author() != self_.id() || !version.verdict) return false;
  return std::ranges::count(declared(), version.key, &Declaration::key) > 0;
}

// On the disk too, or a later start that is whole would go on in branches of which this one may lack the end.
void Ledger::leave_branches() {
  if (std::exchange(branch_tag_, std::nullopt)) store_aside(kBranchKey, "");
}

// The tag is on the disk before any version that bears it.
bool Ledger::sign_verdict(const Declaration& verdict) {
  if (!branch_tag_) {
    branch_tag_ = static_cast<uint32_t>(static_cast<uint64_t>(self_.boot) >> 32);
    store_aside(kBranchKey, std::to_string(*branch_tag_));
  }
  const std::vector<const Record*> versions = versions_in(verdict.slot);
  const Rank highest = versions.empty() ? Rank() : versions.back()->rank;
  if (is_own(highest.branch)) return sign(verdict, {.branch = highest.branch, .version = highest.version + 1});
  return sign(verdict, {.branch = {highest.branch.number + 1, *branch_tag_}, .version = 1});
}

bool Ledger::sign(Declaration declaration, const Rank& rank) {
  INVARIANT(declaration.segment.empty() || !is_blame(declaration.verdict));  // promise 1: blame is never one's own word
  if (annotate_ && !declaration.segment.empty()) annotate_(declaration);
  pb::Declaration says;
  for (const RouterId router : declaration.segment.empty() ? Route{self_.id()} : declaration.segment) {
    says.add_segment(number(router));
  }
  says.set_generation(self_.certificate.generation);
  says.set_slot(declaration.slot);
  says.set_epoch(declaration.since);
  says.set_branch(rank.branch.number);
  says.set_branch_tag(rank.branch.tag);
  says.set_era(rank.era);
  says.set_version(rank.version);
  if (!declaration.segment.empty())
    says.set_state(declaration.verdict == Verdict::kLossy ? pb::Declaration::LOSSY : pb::Declaration::UNSTABLE);
  says.set_shift_s(clock_.shift().count());
  says.set_spared(declaration.spared);
  says.set_probation_s(declaration.probation / 1s);
  says.set_was_cut_off(declaration.verdict == Verdict::kUnstable && clock_.now() < cut_off_until_);
  for (const RouterId router : declaration.complains_of) says.add_complains_of(number(router));
  says.set_reason(declaration.reason.substr(0, limits::kLongestReason));
  pb::Record record;
  *record.mutable_declared()->mutable_declaration() = wire::sign(says, self_.key);
  if (!complete(record)) return false;
  // A link's slot needs a certificate that has the link, which may have been removed since the verdict.
  if (declaration.segment.empty() && declaration.slot >= kFirstLinkSlot && !read(record))
    *record.mutable_declared()->mutable_certificates(0) = find(declaration.key)->message->declared().certificates(0);
  return !submit(record, self_.id());
}

}  // namespace tallymesh::verdict
