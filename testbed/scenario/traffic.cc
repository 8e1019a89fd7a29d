#include "scenario/traffic.h"

#include <algorithm>
#include <limits>
#include <numeric>

#include "base/codec.h"

namespace tallymesh::scenario {
namespace {

// The usual mix of 7 : 4 : 1.
constexpr std::array<size_t, 12> kImix{40, 40, 40, 40, 40, 40, 40, 576, 576, 576, 576, 1500};

// Packets that open no new flow belong to one of this many, for each customer and egress.
constexpr uint64_t kLongFlows = 4;

}  // namespace

bool is_bursting(uint64_t key, double burstiness, Duration now) {
  if (burstiness <= 1) return true;
  const uint64_t source = Dice(key)();
  const uint64_t spell = (now.count() + (source >> 40)) / Duration(kBurstLength).count();
  return Dice(source + spell).unit() * burstiness < 1;
}

std::vector<size_t> packet_sizes(const Scenario& scenario) {
  std::vector<size_t> sizes(kImix.begin(), kImix.end());
  if (scenario.traffic.size) sizes = {*scenario.traffic.size};
  for (size_t& size : sizes) size = std::min(size, customer_mtu(scenario.network.datagram_bytes));
  return sizes;
}

Background::Background(const Plan& plan, RouterId ingress)
    : dice_(plan.dice("background", number(ingress))),
      burst_key_(dice_()),
      burstiness_(plan.scenario().traffic.burstiness),
      new_flows_(plan.scenario().traffic.new_flows),
      offered_pps_(plan.offered_pps(ingress)),
      due_us_(std::numeric_limits<double>::infinity()) {
  if (offered_pps_ == 0) return;
  std::vector<double> egresses = plan.popularity();
  egresses[number(ingress)] = 0;
  egresses_ = WeightedChoice(egresses);
  shares_ = zipf_shares(plan.scenario().traffic.customers, plan.scenario().traffic.zipf);
  weigh_customers();
  sizes_ = packet_sizes(plan.scenario());
  packet_.resize(std::ranges::max(sizes_));
  std::ranges::generate(packet_, std::ref(dice_));
  due_us_ = mean_gap_us_ * dice_.exponential();
}

// Candidates come as if every customer were at its peak, and those of resting customers are passed over.
Bytes Background::next(Duration now) {
  while (due_us_ <= static_cast<double>(now.count())) {
    const Duration due(static_cast<int64_t>(due_us_));
    due_us_ += mean_gap_us_ * dice_.exponential();
    const size_t customer = customers_(dice_);
    if (!is_bursting(burst_key_ + customer, burstiness_, due)) continue;
    const auto packet = std::span(packet_).first(sizes_[dice_.below(sizes_.size())]);
    write_headers(packet, flow_for(static_cast<CustomerId>(customer)));
    return packet;
  }
  return {};
}

void Background::expect(Duration now) const {
  const double candidates = (static_cast<double>(now.count()) - due_us_) / mean_gap_us_;
  customers_.expect(candidates);
  egresses_.expect(candidates / burstiness_);
}

void Background::skip_to(Duration now) {
  due_us_ = std::max(due_us_, static_cast<double>(now.count()) + mean_gap_us_ * dice_.exponential());
}

void Background::limit_backlog(Duration now) {
  constexpr Duration kLongestBacklog = 100ms;
  if (now - std::exchange(last_turn_, now) <= kLongestBacklog) return;
  const double was_due_us = due_us_;
  skip_to(now - kLongestBacklog);
  if (due_us_ > was_due_us) unoffered_ += (due_us_ - was_due_us) / (mean_gap_us_ * burstiness_);
}

void Background::surge(CustomerId customer, double factor) {
  if (static_cast<size_t>(customer) >= shares_.size()) return;
  shares_[static_cast<size_t>(customer)] *= factor;
  weigh_customers();
}

void Background::weigh_customers() {
  customers_ = WeightedChoice(shares_);
  mean_gap_us_ = 1e6 / (offered_pps_ * burstiness_ * std::accumulate(shares_.begin(), shares_.end(), 0.0));
}

Flow Background::flow_for(CustomerId customer) {
  const uint64_t bits = dice_.chance(new_flows_) ? dice_() : dice_.below(kLongFlows);
  return {.customer = customer,
          .egress = static_cast<RouterId>(egresses_(dice_)),
          .source_host = static_cast<uint8_t>(1 + (bits >> 32 & 0x7f)),
          .destination_host = static_cast<uint8_t>(1 + (bits >> 40 & 0x7f)),
          .source_port = static_cast<uint16_t>(bits | 0x8000),
          .destination_port = static_cast<uint16_t>(bits >> 16 | 0x400)};
}

}  // namespace tallymesh::scenario
