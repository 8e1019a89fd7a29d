#include "control/ledger/slots.h"

#include "base/limits.h"
#include "control/ledger/naming.h"

namespace tallymesh::verdict {
namespace {

bool covers(const Declaration& wide, const Declaration& narrow) {
  return !wide.segment.empty() && wide.verdict >= narrow.verdict && begins_with(narrow.segment, wide.segment);
}

// Another router's word does not free a slot: it may be a liar's, and be taken back.
bool is_free(const Declaration& slot, std::span<const Declaration> slots, const ExcludedSet& excluded) {
  const auto is_wider = [&](const Declaration& other) { return other.segment != slot.segment && covers(other, slot); };
  return slot.segment.empty() || excluded.worst_in(slot.segment) >= Verdict::kAccused ||
         std::ranges::any_of(slots, is_wider);
}

std::optional<Declaration> merge(std::span<const Declaration> slots, Epoch epoch, size_t f) {
  Segments segments;
  for (const Declaration& slot : slots) segments.push_back(slot.segment);
  const Route merger = merger_of(segments, f);
  if (merger.empty()) return std::nullopt;
  Declaration merged{merger, Verdict::kUnstable, epoch, "it stands for several segments", limits::kSlots};
  for (const Declaration& slot : slots) {
    if (!begins_with(slot.segment, merged.segment)) continue;
    merged.verdict = std::max(merged.verdict, slot.verdict);
    if (has_rested(slot, epoch)) merged.slot = slot.slot;
  }
  return merged.slot < limits::kSlots ? std::optional(merged) : std::nullopt;
}

// The lowest is taken first. A verdict that the new one cannot replace would stay beside it, one step nearer to
// eviction.
int reluctance_to_use(const Declaration& slot, const Declaration& wanted) {
  if (!slot.segment.empty() && !slot.is_replaceable) return 3;
  if (slot.would_evict) return 2;
  return slot.segment == wanted.segment ? 0 : 1;
}

}  // namespace

// To merge toward the author would let a liar three hops away have the author's sound links excluded. So that is done
// only where the neighbour is named.
Route merger_of(std::span<const Route> segments, size_t f) {
  std::map<Route, Segments> sharing;
  for (const Route& segment : segments) {
    for (size_t hop = 1; hop < segment.size(); ++hop) {
      Route merged(hop + 1, kAnyRouter);
      merged.front() = segment.front();
      merged.back() = segment[hop];
      if (merged.back() != kAnyRouter) sharing[merged].push_back(segment);
    }
  }
  std::erase_if(sharing, [&](const auto& one) {
    return one.second.size() < 2 || (one.first.size() == 2 && !is_named(one.first, one.second, f));
  });
  if (sharing.empty()) return {};
  return std::ranges::max_element(sharing, {}, [](const auto& one) { return one.second.size(); })->first;
}

bool has_rested(const Declaration& slot, Epoch epoch) {
  return slot.since == 0 || slot.since + limits::kSlotRest <= epoch;
}

// It goes by the epochs that the author signed, as a wire can bring any versions together. It counts across branches,
// or a liar would begin one for each version. Two may be from before and after a lost disk.
bool has_had_no_rest(const Record& version, const Records& records) {
  const auto first = records.lower_bound(version.slot);
  const auto end = records.lower_bound(version.slot + '~');
  const auto is_near = [&](const auto& one) {
    const auto [early, late] = std::minmax(one.second.epoch, version.epoch);
    return late - early < limits::kSlotRest;
  };
  return std::count_if(first, end, is_near) > 2;
}

// Short of blame, another's word may be a liar's, and be taken back. It only puts ours off: see audit/holdoff.h.
bool is_needless(const Declaration& wanted, std::span<const Declaration> slots, const ExcludedSet& excluded) {
  return excluded.worst_in(wanted.segment) >= Verdict::kAccused ||
         std::ranges::any_of(slots, [&](const Declaration& slot) { return covers(slot, wanted); });
}

std::optional<Declaration> place(Declaration wanted, std::span<const Declaration> slots, const ExcludedSet& excluded,
                                 size_t f) {
  const auto is_ready = [&](const Declaration& one) {
    return has_rested(one, wanted.since) && (one.segment == wanted.segment || is_free(one, slots, excluded));
  };
  const auto in = [&](const Declaration& slot) { return wanted.slot = slot.slot, wanted; };
  const std::span<const Declaration> common = slots.first(limits::kSlots);
  const Declaration* best = nullptr;
  for (const Declaration& one : common) {
    if ((!best || reluctance_to_use(one, wanted) < reluctance_to_use(*best, wanted)) && is_ready(one)) best = &one;
  }
  const auto own = std::ranges::find(slots, link_slot(wanted.segment[1]), &Declaration::slot);
  const bool has_own = own != slots.end() && is_ready(*own);
  if (best && reluctance_to_use(*best, wanted) == 0) return in(*best);
  if (has_own && reluctance_to_use(*own, wanted) == 0) return in(*own);
  // Links leave half of the common slots to segments. One that only fails can wait for its own slot's rest.
  if (wanted.segment.size() == 2 && std::cmp_less_equal(std::ranges::count_if(common, is_ready), limits::kSlots / 2)) {
    if (has_own) return in(*own);
    const bool is_resting = own != slots.end() && !has_rested(*own, wanted.since);
    if (is_resting && wanted.verdict == Verdict::kUnstable) return std::nullopt;
  }
  if (best) return in(*best);
  const auto is_spare = [&](const Declaration& one) { return is_free(one, slots, excluded); };
  if (auto merged = std::ranges::any_of(common, is_spare) ? std::nullopt : merge(common, wanted.since, f))
    return merged;
  return has_own ? std::optional(in(*own)) : std::nullopt;
}

}  // namespace tallymesh::verdict
