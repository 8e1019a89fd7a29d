#include "forward/repeats.h"

namespace tallymesh::forward {
namespace {

constexpr uint8_t kRepeatsByte = 2;  // no IP packet begins with it
constexpr size_t kRepeatHeader = sizeof(uint32_t) + sizeof(uint16_t);
static_assert(wire::kFrameExcess == wire::packet_overhead(wire::kMaxRoute) -
                                        wire::packet_overhead(limits::kOrdinaryRoute) + 1 + sizeof(BootId) +
                                        sizeof(wire::RunId) + kRepeatHeader);
constexpr size_t kRecentBlockBytes = 64 << 10;  // any IP packet fits
constexpr Duration kRecentTime = 250ms;         // a notice that takes longer gains nothing on the link's failure
// If the memory holds less than this, no notice would come in time, and to copy packets is a waste for a while.
constexpr Duration kLeastRecentTime = 80ms;
constexpr Duration kRestTime = 1s;
constexpr size_t kMostRepeatedRanges = 64;  // of one run

}  // namespace

void RecentPackets::keep(RouterId egress, const Sent& sent, Bytes packet) {
  const Instant now = clock_.now();
  if (now < resting_until_) return void(forgotten_ = now);
  if (blocks_.empty() || blocks_.back().bytes.size() + packet.size() > kRecentBlockBytes) add_block();
  Block& block = blocks_.back();
  append(block.bytes, packet);
  prefetch(std::to_address(block.bytes.end()), 8 * kCacheLine);  // for the next packet
  ++block.packets;
  block.latest = now;
  if (number(egress) >= latest_.size()) latest_.resize(number(egress) + 1);
  const uint64_t previous = std::exchange(latest_[number(egress)], first_ + kept_.size());
  kept_.push_back({sent, now, Bytes(block.bytes).last(packet.size()), previous});
  kept_.expect();
}

void RecentPackets::add_block() {
  const Instant now = clock_.now();
  const auto is_full = [&] { return blocks_.size() * kRecentBlockBytes + kept_.size() * sizeof(Kept) > most_bytes_; };
  Buffer memory;
  while (!blocks_.empty() && (is_full() || blocks_.front().latest < now - kRecentTime)) {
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

std::vector<RecentPackets::Repeats> RecentPackets::repeat(RouterId egress, Instant since, size_t mtu,
                                                          const std::function<bool(const Sent&)>& is_wanted) const {
  std::vector<const Kept*> wanted;
  for (uint64_t at = latest_for(egress); is_kept(at, since); at = kept_[at - first_].previous) {
    if (is_wanted(kept_[at - first_].sent)) wanted.push_back(&kept_[at - first_]);
  }
  std::ranges::reverse(wanted);
  std::vector<Repeats> all;
  for (const Kept* one : wanted) {
    const auto has_room = [&](const Repeats& last) {
      return last.first.run == one->sent.run && last.first.sender.customer == one->sent.sender.customer &&
             last.payload.size() + kRepeatHeader + one->packet.size() <= mtu;
    };
    if (all.empty() || !has_room(all.back())) {
      all.push_back({{kRepeatsByte}, one->sent});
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

bool Repeated::holds_repeats(Bytes payload) { return payload[0] == kRepeatsByte; }

std::vector<Bytes> Repeated::take(RouterId ingress, Bytes payload) {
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
bool Repeated::add(RouterId ingress, wire::RunId run, uint32_t sequence) {
  auto& runs = by_ingress_[ingress];
  if (runs.size() >= limits::kRunsPerIngress && !runs.contains(run)) return false;
  Run& own = runs[run];
  if (own.delivered.size() >= kMostRepeatedRanges || own.delivered.contains(sequence)) return false;
  own.delivered.add(sequence);
  own.latest = clock_.now();
  return true;
}

bool Repeated::look_up(RouterId ingress, wire::RunId run, uint32_t sequence) const {
  const auto runs = by_ingress_.find(ingress);
  if (runs == by_ingress_.end()) return false;
  const auto own = runs->second.find(run);
  return own != runs->second.end() && own->second.delivered.contains(sequence);
}

// By then the packet and all its repeats have long expired.
void Repeated::poll() {
  if (by_ingress_.empty() || !sweeps_.due(clock_.now())) return;
  const Instant long_ago = clock_.now() - limits::kRunMemory;
  for (const auto& [ingress, runs] : by_ingress_.in_order())
    std::erase_if(runs, [&](const auto& one) { return one.second.latest < long_ago; });
  by_ingress_.erase_if([](const auto& one) { return one.second.empty(); });
}

}  // namespace tallymesh::forward
