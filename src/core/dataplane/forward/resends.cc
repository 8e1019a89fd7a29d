#include "dataplane/forward/resends.h"

namespace tallymesh::forward {
namespace {

constexpr uint8_t kResendsByte = 2;  // no IP packet begins with it
constexpr size_t kResendHeader = sizeof(uint32_t) + sizeof(uint16_t);
static_assert(wire::kFrameExcess == wire::packet_overhead(wire::kMaxRoute) -
                                        wire::packet_overhead(limits::kOrdinaryRoute) + 1 + sizeof(BootId) +
                                        sizeof(wire::RunId) + kResendHeader);
constexpr size_t kRecentBlockBytes = 64 << 10;  // any IP packet fits
// If the memory holds less than this, no notice would come in time, and to copy packets is a waste for a while.
constexpr Duration kLeastRecentTime = 80ms;
constexpr Duration kRestTime = 1s;
constexpr size_t kMostWords = 1 << 14;  // of one ingress: a million packets, and under a megabyte

}  // namespace

// Null if none is kept for now.
RecentPackets::Kept* RecentPackets::add(RouterId egress, Bytes packet) {
  const Instant now = clock_.now();
  if (now < resting_until_) return forgotten_ = now, nullptr;
  if (blocks_.empty() || blocks_.back().bytes.size() + packet.size() > kRecentBlockBytes) add_block();
  Block& block = blocks_.back();
  ++block.packets;
  block.latest = now;
  if (number(egress) >= latest_.size()) latest_.resize(number(egress) + 1);
  const uint64_t previous = std::exchange(latest_[number(egress)], first_ + kept_.size());
  Kept& kept = kept_.extend();
  kept.when = kept.last_sent = now;
  kept.packet = Bytes(std::to_address(block.bytes.end()), packet.size());
  kept.previous = previous;
  kept_.prefetch();
  append(block.bytes, packet);
  prefetch_room(std::to_address(block.bytes.end()), packet.size());
  return &kept;
}

void RecentPackets::add_block() {
  const Instant now = clock_.now();
  const auto is_full = [&] { return blocks_.size() * kRecentBlockBytes + kept_.size() * sizeof(Kept) > most_bytes_; };
  Buffer memory;
  while (!blocks_.empty() && (is_full() || blocks_.front().latest < now - memory_)) {
    if (blocks_.front().latest > now - kLeastRecentTime) resting_until_ = now + kRestTime;
    memory = forget_block();
  }
  memory.clear();
  memory.reserve(kRecentBlockBytes);
  blocks_.push_back({std::move(memory)});
}

Buffer RecentPackets::forget_block() {
  Block oldest = std::move(blocks_.front());
  blocks_.pop_front();
  for (size_t i = 0; i < oldest.packets; ++i) kept_.pop_front();
  first_ += oldest.packets;
  forgotten_ = std::max(forgotten_, oldest.latest);
  return std::move(oldest.bytes);
}

std::vector<RecentPackets::Kept*> RecentPackets::all_for(RouterId egress) {
  std::vector<Kept*> all;
  const Instant oldest = clock_.now() - limits::kLongestLifetime;
  for (uint64_t at = latest_for(egress); at >= first_ && kept_[at - first_].when > oldest; at = all.back()->previous)
    all.push_back(&kept_[at - first_]);
  std::ranges::reverse(all);
  return all;
}

std::vector<RecentPackets::Resends> RecentPackets::pack(std::span<const Kept* const> packets, size_t mtu) {
  std::vector<Resends> all;
  for (const Kept* one : packets) {
    const auto has_room = [&](const Resends& last) {
      return last.first.run == one->sent.run && last.first.sender.customer == one->sent.sender.customer &&
             last.payload.size() + kResendHeader + one->packet.size() <= mtu;
    };
    if (all.empty() || !has_room(all.back())) {
      all.push_back({{kResendsByte}, one->sent});
      all.back().first.sender.ecn_capable = false;
      all.back().first.sender.holds_resends = true;
      put(all.back().payload, one->sent.egress_boot);
      put(all.back().payload, one->sent.run);
    }
    put(all.back().payload, one->sent.sequence);
    put(all.back().payload, static_cast<uint16_t>(one->packet.size()));
    append(all.back().payload, one->packet);
    all.back().last_sequence = one->sent.sequence;
  }
  return all;
}

bool Resent::holds_resends(Bytes payload) { return payload[0] == kResendsByte; }

std::vector<Bytes> Resent::take(RouterId ingress, Bytes payload) {
  Reader reader(payload.subspan(1));
  if (reader.get<BootId>() != boot_) return {};  // an earlier boot may have delivered them
  const auto run = reader.get<wire::RunId>();
  std::vector<Bytes> packets;
  while (!reader.rest().empty()) {
    const auto sequence = reader.get<uint32_t>();
    const Bytes packet = reader.take(reader.get<uint16_t>());
    if (!packet.empty() && sequence >= next_of_(ingress, run) && add(ingress, run, sequence)) packets.push_back(packet);
  }
  if (!reader.ok()) counters_.count(Reject::kMalformed);
  return packets;
}

// False if it is there already, or finds no room.
bool Resent::add(RouterId ingress, wire::RunId run, uint32_t sequence) {
  const Key key{ingress, run, sequence / 64};
  if (!words_.contains(key)) {
    if (words_of_[ingress] == kMostWords) {
      ++counters_.repeats_made;
      return counters_.count(Drop::kMaybeReplayed), false;
    }
    ++words_of_[ingress];
  }
  Word& word = words_[key];
  const uint64_t bit = uint64_t{1} << sequence % 64;
  word.latest = clock_.now();
  return (std::exchange(word.delivered, word.delivered | bit) & bit) == 0;
}

bool Resent::look_up(RouterId ingress, wire::RunId run, uint32_t sequence) const {
  const auto word = words_.find(Key{ingress, run, sequence / 64});
  return word != words_.end() && (word->second.delivered >> sequence % 64 & 1) != 0;
}

// By then the packet and all its repeats have long expired.
void Resent::poll() {
  if (words_.empty() || !sweeps_.due(clock_.now())) return;
  const Instant long_ago = clock_.now() - limits::kRunMemory;
  words_.erase_if([&](const auto& one) {
    const bool is_old = one.second.latest < long_ago;
    words_of_[std::get<RouterId>(one.first)] -= is_old;  // in any order to the same end
    return is_old;
  });
  if (words_.empty()) words_ = {}, words_of_ = {};
}

}  // namespace tallymesh::forward
