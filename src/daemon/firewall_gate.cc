#include "daemon/firewall_gate.h"

namespace tallymesh {
namespace {

constexpr Duration kAnswerLife = 100us;
constexpr size_t kHeldOverhead = 64;

}  // namespace

void FirewallGate::on_time(Instant now) {
  if (now - forgotten_ < kAnswerLife) return;
  forgotten_ = now;
  is_open_.reset();
}

void FirewallGate::pass(Bytes packet) {
  if (held_.empty() && is_open()) return deliver_(packet);
  held_.emplace_back(packet.begin(), packet.end());
  for (held_bytes_ += packet.size() + kHeldOverhead; held_bytes_ > kMostBytes; ++dropped_) take_oldest();
}

void FirewallGate::release() {
  while (!held_.empty() && is_open()) deliver_(take_oldest());
}

bool FirewallGate::is_open() {
  if (!is_open_) is_open_ = is_in_force_();
  return *is_open_;
}

Buffer FirewallGate::take_oldest() {
  Buffer packet = std::move(held_.front());
  held_.pop_front();
  held_bytes_ -= packet.size() + kHeldOverhead;
  return packet;
}

}  // namespace tallymesh
