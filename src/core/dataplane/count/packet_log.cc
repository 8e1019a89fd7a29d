#include "dataplane/count/packet_log.h"

#include <algorithm>

#include "base/limits.h"
#include "base/prefetch.h"

namespace tallymesh::count {
namespace {

constexpr size_t kMostBlindRanges = 32;
constexpr Duration kFuture = 250ms;  // more than skew explains
constexpr PacketLog::Account kVoid{.blind = true, .is_void = true};
constexpr Duration kAgeUnit = 12ms;
static_assert(UINT8_MAX * kAgeUnit > limits::kLongestLifetime);

uint8_t age_code(Duration age) { return age < -kFuture ? 0 : std::clamp<int64_t>(age / kAgeUnit, 1, UINT8_MAX); }

// Stays small by closing its first gap: being blind to more is always safe.
void mark(Ranges& seconds, int64_t second) {
  seconds.add(std::max<int64_t>(second, 0));
  if (seconds.size() > kMostBlindRanges) seconds.add(seconds[0].to, seconds[1].from);
}

}  // namespace

void PacketLog::Entries::add(Entry entry) {
  newest_.emplace_back() = entry;  // push_back would take it through the stack, and stall
  prefetch_line(&newest_.back(), 2 * kCacheLine);
  if (newest_.size() < limits::kLogBlock) return;
  full_.push_back(std::exchange(newest_, {}));
  newest_.reserve(limits::kLogBlock);
}

// Fingerprints are uniform, so dealing them out by their top bits leaves little to compare.
void PacketLog::Entries::sort(Block& block) {
  const auto pile_of = [](const Entry& one) { return one.header / (UINT64_MAX / limits::kLogBlock + 1); };
  std::vector<uint32_t> ends(limits::kLogBlock);
  for (const Entry& one : block) ++ends[pile_of(one)];
  std::exclusive_scan(ends.begin(), ends.end(), ends.begin(), 0U);
  for (const Entry& one : Block(block)) block[ends[pile_of(one)]++] = one;
  for (uint32_t from = 0; const uint32_t to : ends) {
    if (to - from > 1) std::ranges::sort(block.begin() + from, block.begin() + to, {}, &Entry::prints);
    from = to;
  }
}

uint32_t PacketLog::Entries::count(Entry first, Entry last, uint8_t& age) const {
  constexpr size_t kReadsPerSort = 8;  // so a search sorts for about as long as it reads
  for (size_t more = (full_.size() - sorted_ + kReadsPerSort - 1) / kReadsPerSort; more > 0; --more)
    sort(full_[sorted_++]);
  uint32_t count = 0;
  for (const Block& block : std::span(full_).first(sorted_)) {
    const auto from = std::ranges::lower_bound(block, first.prints(), {}, &Entry::prints);
    if (from == block.end() || from->prints() > last.prints()) continue;
    count += std::ranges::upper_bound(from, block.end(), last.prints(), {}, &Entry::prints) - from;
    age = from->age;
  }
  const auto read = [&](const Block& block) {
    for (const Entry& one : block) {
      if (one.header == first.header && one.packet >= first.packet && one.packet <= last.packet) ++count, age = one.age;
    }
  };
  std::ranges::for_each(std::span(full_).subspan(sorted_), read);
  read(newest_);
  return count;
}

PacketLog::PacketLog(const Clock& clock, const crypto::Secret& key, Duration memory)
    : clock_(clock), printer_(key), memory_(memory) {}

PacketLog::Second PacketLog::second_of(const wire::RouteHeader& header) const {
  return wire::nearest(header.time, clock_.packet_time()).time_since_epoch() / 1s;
}

PacketLog::Second PacketLog::oldest() const { return (clock_.packet_time() - memory_).time_since_epoch() / 1s; }

// A correct neighbour forwards nothing that is more than the longest lifetime ahead of its own clock.
PacketLog::Second PacketLog::newest() const {
  return (clock_.packet_time() + limits::kLongestLifetime + limits::kLargestSkew).time_since_epoch() / 1s;
}

// The neighbour counts as a part of the route header.
PacketLog::Entry PacketLog::entry_for(RouterId from, Prints prints, uint8_t age) {
  return {prints.header ^ number(from), prints.rest >> 8, age};
}

PacketLog::Recent PacketLog::open_page(Second second, RouterId from) {
  if (second < oldest() || second > newest()) return {};
  Page& page = recent_.page && recent_.second == second ? *recent_.page : pages_[second];
  return {second, from, &page, &page.taken_from[from]};
}

PacketLog::Taken PacketLog::took(RouterId from, const wire::Packet& packet, const Prints* known) {
  const MeshTime stamped = wire::nearest(packet.header.time, clock_.packet_time());
  const Duration age = clock_.packet_time() - stamped;
  const Second second = stamped.time_since_epoch() / 1s;
  if (!recent_.page || recent_.second != second || recent_.from != from) recent_ = open_page(second, from);
  if (!recent_.page || *recent_.taken == limits::kLogPage) {  // taken but not logged, so we must never deny it
    mark(blind_[from], second);
    return {age, false};
  }
  ++*recent_.taken;
  recent_.page->took.add(entry_for(from, known ? *known : printer_(packet), age_code(age)));
  return {age, true};
}

void PacketLog::lost(RouterId from, const wire::Packet& packet, Fate fate) {
  const auto page = pages_.find(second_of(packet.header));
  if (page == pages_.end() || !page->second.taken_from.contains(from)) return;
  page->second.lost[fate].add(entry_for(from, printer_(packet)));
}

PacketLog::Account PacketLog::account(RouterId from, const wire::RouteHeader& header) const {
  const uint64_t print = printer_(header);
  return count(from, header, entry_for(from, {print, 0}), entry_for(from, {print, UINT64_MAX}));
}

PacketLog::Account PacketLog::account(RouterId from, const wire::Packet& packet) const {
  const Entry sought = entry_for(from, printer_(packet));
  return count(from, packet.header, sought, sought);
}

PacketLog::Account PacketLog::count(RouterId from, const wire::RouteHeader& header, Entry first, Entry last) const {
  if (is_forgotten(second_of(header))) return kVoid;
  const auto page = pages_.find(second_of(header));
  Account account{.blind = is_blind_to(from, header)};
  if (page == pages_.end()) return account;
  uint8_t age = 0;
  account.took = page->second.took.count(first, last, age);
  account.age_ms = age * kAgeUnit / 1ms;
  for (const auto& [fate, entries] : page->second.lost) {
    const uint32_t lost = entries.count(first, last, age);
    if (lost > account.others()) return kVoid;  // figures that do not add up would convict us
    account.fates[static_cast<size_t>(fate)] = lost;
  }
  return account;
}

void PacketLog::on_reboot(RouterId neighbor) {
  Ranges& blind = blind_[neighbor] = {};
  for (const auto& [second, page] : pages_) mark(blind, second);
}

bool PacketLog::is_blind_to(RouterId neighbor, const wire::RouteHeader& header) const {
  const Second second = std::max<Second>(second_of(header), 0);
  const auto blind = blind_.find(neighbor);
  return is_forgotten(second) || (blind != blind_.end() && blind->second.contains(second));
}

bool PacketLog::is_forgotten(Second second) const {
  return second < oldest() || second > newest() || forgotten_.contains(std::max<Second>(second, 0));
}

void PacketLog::clear() {
  pages_.clear();
  recent_ = {};
  forgotten_ = {};
  blind_.clear();
}

void PacketLog::poll() {
  const auto forget = [&](auto page) {
    mark(forgotten_, page->first);
    pages_.erase(page);
    recent_ = {};
  };
  while (!pages_.empty() && pages_.begin()->first < oldest()) forget(pages_.begin());
  // A slew can take the clock back across the moment at which a second opened, and that second is still to come.
  while (!pages_.empty() && pages_.rbegin()->first > newest() + 1) forget(std::prev(pages_.end()));
}

}  // namespace tallymesh::count
