#include "audit/packet_log.h"

#include <algorithm>

#include "base/limits.h"

namespace tallymesh::audit {
namespace {

constexpr size_t kMostPerPage = 1 << 22;  // more than one core forwards in a second
constexpr Duration kAgeUnit = 8ms;
constexpr Duration kFuture = 250ms;  // more than skew explains

uint8_t age_code(Duration age) { return age < -kFuture ? 0 : std::clamp<int64_t>(age / kAgeUnit, 1, UINT8_MAX); }

}  // namespace

PacketLog::PacketLog(const Clock& clock, const crypto::Secret& key, Duration memory)
    : clock_(clock), hash_(key), memory_(memory) {}

PacketLog::Second PacketLog::second_of(const wire::Stamp& stamp) const {
  return wire::nearest(stamp.time, clock_.mesh()).time_since_epoch() / 1s;
}

// A correct neighbour forwards nothing that is more than the lifetime ahead of its own clock.
PacketLog::Second PacketLog::newest() const { return (clock_.mesh() + 2 * limits::kLifetime).time_since_epoch() / 1s; }

PacketLog::Entry PacketLog::entry_for(const wire::Packet& packet, uint8_t detail) const {
  const auto stamp = hash_(packet.stamp.bytes);
  const auto whole = hash_(packet.bytes.subspan(packet.stamp.bytes.size()), stamp);
  return {stamp[0], (whole[0] ^ packet.bytes.size()) & (~uint64_t{0} >> 8), detail};
}

Duration PacketLog::took(RouterId from, const wire::Packet& packet) {
  const MeshTime stamped = wire::nearest(packet.stamp.time, clock_.mesh());
  const Duration age = clock_.mesh() - stamped;
  const PageKey key{stamped.time_since_epoch() / 1s, from};
  if (!last_page_ || key != last_key_) {
    if (key.first < oldest_) return age;
    if (key.first > newest()) {  // taken but not logged, so we must never deny it
      blind_through_[from] = std::max(blind_through_[from], key.first);
      return age;
    }
    newest_logged_ = std::max(newest_logged_, key.first);
    last_page_ = &pages_[last_key_ = key];
  }
  last_page_->overflowed |= last_page_->took.size() == kMostPerPage;
  if (!last_page_->overflowed) last_page_->took.push_back(entry_for(packet, age_code(age)));
  return age;
}

void PacketLog::lost(RouterId from, const wire::Packet& packet, Fate fate) {
  const auto page = pages_.find({second_of(packet.stamp), from});
  if (page == pages_.end() || page->second.overflowed) return;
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
  if (is_blind_to(from, stamp)) return {.blind = true};
  const auto page = pages_.find({second_of(stamp), from});
  if (page == pages_.end()) return {};
  if (page->second.overflowed) return {.blind = true};
  Account account;
  for (const Entry& entry : page->second.took) {
    if (matches(entry) && account.took++ == 0) account.age_ms = entry.detail * kAgeUnit / 1ms;
  }
  for (const Entry& entry : page->second.lost) {
    if (!matches(entry)) continue;
    if (account.others() == 0) return {.blind = true};  // figures that do not add up would convict us
    ++account.fates[entry.detail];
  }
  return account;
}

void PacketLog::on_reboot(RouterId neighbor) { blind_through_[neighbor] = newest_logged_; }

bool PacketLog::is_blind_to(RouterId neighbor, const wire::Stamp& stamp) const {
  const Second second = second_of(stamp);
  const auto blind = blind_through_.find(neighbor);
  return second < oldest_ || (blind != blind_through_.end() && second <= blind->second);
}

void PacketLog::poll() {
  oldest_ = std::max(oldest_, (clock_.mesh() - memory_).time_since_epoch() / 1s);
  while (!pages_.empty() && pages_.begin()->first.first < oldest_) {
    pages_.erase(pages_.begin());
    last_page_ = nullptr;
  }
}

}  // namespace tallymesh::audit
