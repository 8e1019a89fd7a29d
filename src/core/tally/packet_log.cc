#include "tally/packet_log.h"

#include <algorithm>

#include "base/limits.h"

namespace tallymesh::tally {
namespace {

constexpr size_t kMostPerPage = 1 << 22;  // more than one core forwards in a second
constexpr size_t kMostBlindRanges = 32;
constexpr PacketLog::Account kVoid{.blind = true, .is_void = true};
constexpr Duration kAgeUnit = 8ms;
constexpr Duration kFuture = 250ms;  // more than skew explains

uint8_t age_code(Duration age) { return age < -kFuture ? 0 : std::clamp<int64_t>(age / kAgeUnit, 1, UINT8_MAX); }

// Stays small by closing its first gap: being blind to more is always safe.
void mark(Ranges& seconds, int64_t second) {
  seconds.add(std::max<int64_t>(second, 0));
  if (seconds.size() > kMostBlindRanges) seconds.add(seconds[0].to, seconds[1].from);
}

}  // namespace

PacketLog::PacketLog(const Clock& clock, const crypto::Secret& key, Duration memory)
    : clock_(clock), hash_(key), memory_(memory) {}

PacketLog::Second PacketLog::second_of(const wire::Stamp& stamp) const {
  return wire::nearest(stamp.time, clock_.mesh()).time_since_epoch() / 1s;
}

PacketLog::Second PacketLog::oldest() const { return (clock_.mesh() - memory_).time_since_epoch() / 1s; }

// A correct neighbour forwards nothing that is more than the lifetime ahead of its own clock.
PacketLog::Second PacketLog::newest() const { return (clock_.mesh() + 2 * limits::kLifetime).time_since_epoch() / 1s; }

PacketLog::Entry PacketLog::entry_for(const wire::Packet& packet, uint8_t detail) const {
  const auto stamp = hash_(packet.stamp.bytes);
  const auto whole = hash_(packet.bytes.subspan(packet.stamp.bytes.size()), stamp);
  return {stamp[0], (whole[0] ^ packet.bytes.size()) & (~uint64_t{0} >> 8), detail};
}

PacketLog::Page* PacketLog::open_page(PageKey key) {
  return key.first < oldest() || key.first > newest() ? nullptr : &pages_[key];
}

PacketLog::Taken PacketLog::took(RouterId from, const wire::Packet& packet) {
  const MeshTime stamped = wire::nearest(packet.stamp.time, clock_.mesh());
  const Duration age = clock_.mesh() - stamped;
  const PageKey key{stamped.time_since_epoch() / 1s, from};
  Recent& recent = recent_[(2 * number(from) + key.first) % recent_.size()];
  if (!recent.page || recent.key != key) recent = {key, open_page(key)};
  if (!recent.page || recent.page->took.size() == kMostPerPage) {  // taken but not logged, so we must never deny it
    mark(blind_[from], key.first);
    return {age, false};
  }
  recent.page->took.push_back(entry_for(packet, age_code(age)));
  return {age, true};
}

void PacketLog::lost(RouterId from, const wire::Packet& packet, Fate fate) {
  const auto page = pages_.find({second_of(packet.stamp), from});
  if (page == pages_.end()) return;
  page->second.lost.push_back(entry_for(packet, static_cast<uint8_t>(fate)));
}

PacketLog::Account PacketLog::account(RouterId from, const wire::Stamp& stamp) const {
  return count(from, stamp, [print = hash_(stamp.bytes)[0]](const Entry& entry) { return entry.stamp == print; });
}

PacketLog::Account PacketLog::account(RouterId from, const wire::Packet& packet) const {
  return count(from, packet.stamp, [sought = entry_for(packet, 0)](const Entry& entry) {
    return entry.stamp == sought.stamp && entry.packet == sought.packet;
  });
}

template <typename Matches>
PacketLog::Account PacketLog::count(RouterId from, const wire::Stamp& stamp, Matches matches) const {
  if (is_forgotten(second_of(stamp))) return kVoid;
  const auto page = pages_.find({second_of(stamp), from});
  Account account{.blind = is_blind_to(from, stamp)};
  if (page == pages_.end()) return account;
  for (const Entry& entry : page->second.took) {
    if (matches(entry) && account.took++ == 0) account.age_ms = entry.detail * kAgeUnit / 1ms;
  }
  for (const Entry& entry : page->second.lost) {
    if (!matches(entry)) continue;
    if (account.others() == 0) return kVoid;  // figures that do not add up would convict us
    ++account.fates[entry.detail];
  }
  return account;
}

void PacketLog::on_reboot(RouterId neighbor) {
  Ranges& blind = blind_[neighbor] = {};
  for (const auto& [key, page] : pages_) mark(blind, key.first);
}

bool PacketLog::is_blind_to(RouterId neighbor, const wire::Stamp& stamp) const {
  const Second second = std::max<Second>(second_of(stamp), 0);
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
    mark(forgotten_, page->first.first);
    pages_.erase(page);
    recent_ = {};
  };
  while (!pages_.empty() && pages_.begin()->first.first < oldest()) forget(pages_.begin());
  while (!pages_.empty() && pages_.rbegin()->first.first > newest()) forget(std::prev(pages_.end()));
}

}  // namespace tallymesh::tally
