#include "attack/harm_recorder.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace tallymesh::attack {

HarmRecorder::HarmRecorder(const std::string& router_name, Oracle& oracle, WriteLine write_line)
    : quoted_name_(nlohmann::json(router_name).dump()), oracle_(oracle), write_line_(std::move(write_line)) {}

void HarmRecorder::record(const wire::Packet& packet, double now) {
  // A forged packet was invented or altered by an attacker upstream, which has counted it already.
  if (!oracle_.is_real(packet)) return;
  ++unwritten_;
  if (routes_.size() < kMostListed) routes_.insert(packet.header.route.copy());
  if (customers_.size() < kMostListed) customers_.emplace(oracle_.owner_of(packet).customer);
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

}  // namespace tallymesh::attack
