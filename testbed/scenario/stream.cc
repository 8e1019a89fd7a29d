#include "scenario/stream.h"

#include <algorithm>

#include "base/codec.h"
#include "scenario/traffic.h"

namespace tallymesh::scenario {
namespace {

constexpr uint16_t kDiscardPort = 9;

// The payload is a label, filler that follows from the label, and the label again. A damaged packet is counted in its
// own second as long as one of the labels is left.
struct Label {
  uint32_t sequence = 0;
  uint32_t second = 0;
  uint64_t check = 0;
};
static_assert(kSmallestStreamPacket == kIpUdpHeaderBytes + 2 * sizeof(Label));

Label label_for(uint64_t key, uint32_t sequence, uint32_t second) {
  return {sequence, second, Dice(key ^ (uint64_t{second} << 32 | sequence))()};
}

void write_payload(Buffer& packet, const Label& label) {
  const size_t last_label = packet.size() - sizeof label;
  Dice filler(label.check);
  store(&packet[kIpUdpHeaderBytes], label);
  for (size_t at = kIpUdpHeaderBytes + sizeof label; at < last_label; at += 8) store(&packet[at], filler());
  store(&packet[last_label], label);
}

std::optional<Label> read_label(Bytes packet, uint64_t key) {
  if (packet.size() < kSmallestStreamPacket) return std::nullopt;
  for (const size_t at : {kIpUdpHeaderBytes, packet.size() - sizeof(Label)}) {
    const auto label = load<Label>(&packet[at]);
    if (label.check == label_for(key, label.sequence, label.second).check) return label;
  }
  return std::nullopt;
}

void count(std::vector<uint64_t>& counts, size_t second) {
  if (second >= counts.size()) counts.resize(second + 1);
  ++counts[second];
}

const Stream& stream_at(const Plan& plan, size_t stream) { return plan.scenario().traffic.streams[stream]; }

CustomerId customer_at(const Plan& plan, size_t stream) {
  return plan.customer(stream_at(plan, stream).customer).value_or(CustomerId{});
}

}  // namespace

Buffer sample_packet(const Plan& plan, size_t stream) {
  Buffer packet(stream_at(plan, stream).size);
  write_headers(packet, {.customer = customer_at(plan, stream),
                         .egress = stream_at(plan, stream).to,
                         .destination_host = kStreamHost,
                         .source_port = static_cast<uint16_t>(kFirstStreamPort + stream),
                         .destination_port = kDiscardPort});
  return packet;
}

StreamSender::StreamSender(const Plan& plan, size_t stream)
    : customer_(customer_at(plan, stream)),
      key_(plan.dice("stream", stream)()),
      burstiness_(stream_at(plan, stream).burstiness),
      gap_us_(1e6 / (stream_at(plan, stream).pps * burstiness_)),
      due_us_(stream_at(plan, stream).start.count()),
      stop_us_(std::min(stream_at(plan, stream).stop.value_or(Duration::max()), plan.scenario().duration).count()),
      packet_(sample_packet(plan, stream)) {}

Bytes StreamSender::next(Duration now) {
  while (due_us_ <= static_cast<double>(now.count()) && due_us_ < stop_us_) {
    const Duration due(static_cast<int64_t>(due_us_));
    due_us_ += gap_us_;
    if (!is_bursting(key_, burstiness_, due)) continue;
    write_payload(packet_, label_for(key_, sequence_++, due / 1s));
    count(sent_, due / 1s);
    return packet_;
  }
  return {};
}

void StreamSender::surge(CustomerId customer, double factor) {
  if (customer == customer_) gap_us_ /= factor;
}

StreamChecker::StreamChecker(const Plan& plan, size_t stream)
    : key_(plan.dice("stream", stream)()), expected_(sample_packet(plan, stream)) {}

void StreamChecker::receive(Bytes packet) {
  const auto label = read_label(packet, key_);
  if (!label) return count(damaged_, latest_second_);
  latest_second_ = std::max<size_t>(latest_second_, label->second);
  write_payload(expected_, *label);
  if (!std::ranges::equal(packet, expected_)) return count(damaged_, label->second);
  if (label->sequence >= seen_.size()) seen_.resize(label->sequence + 1);
  if (seen_[label->sequence]) return count(doubled_, label->second);
  seen_[label->sequence] = true;
  count(delivered_, label->second);
  if (label->sequence + size_t{1} < seen_.size()) count(reordered_, label->second);
}

}  // namespace tallymesh::scenario
