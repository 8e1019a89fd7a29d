#include "attack/harm_recorder.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace tallymesh::attack {

HarmRecorder::HarmRecorder(const std::string& router_name, KeySeedOf key_seed_of, WriteLine write_line)
    : quoted_name_(nlohmann::json(router_name).dump()),
      key_seed_of_(std::move(key_seed_of)),
      write_line_(std::move(write_line)) {}

void HarmRecorder::record(const wire::Packet& packet, std::string_view customer, double now) {
  if (!is_a_customers(packet)) return;
  ++unwritten_;
  if (routes_.size() < kMostListed) routes_.insert(packet.stamp.route.copy());
  if (customers_.size() < kMostListed) customers_.emplace(customer);
  last_harm_ = now;
  poll(now);
}

void HarmRecorder::poll(double now) {
  if (now >= next_line_) flush();
}

void HarmRecorder::flush() {
  if (unwritten_ == 0) return;
  const double t = std::max(last_harm_, next_line_);
  write_line_(fmt::format(R"({{"t":{:.6f},"router":{},"packets":{},"routes":{},"customers":{}}})", t, quoted_name_,
                          unwritten_, nlohmann::json(std::exchange(routes_, {})).dump(),
                          nlohmann::json(std::exchange(customers_, {})).dump()));
  unwritten_ = 0;
  next_line_ = t + kLineGapSeconds;
}

// A forged packet was invented or altered by an attacker upstream, which has counted it already.
bool HarmRecorder::is_a_customers(const wire::Packet& packet) {
  const std::pair seeds{key_seed_of_(packet.stamp.route.ingress()), key_seed_of_(packet.stamp.route.egress())};
  auto key = pair_keys_.find(seeds);
  if (key == pair_keys_.end()) {
    const auto shared = crypto::SecretKey(seeds.first).shared_with(crypto::SecretKey(seeds.second).public_key());
    if (!shared) return false;
    key = pair_keys_.emplace(seeds, wire::PairKey(*shared)).first;
  }
  return key->second.check(packet) == wire::Sealed::kReal;
}

}  // namespace tallymesh::attack
