#include "attack/junk.h"

#include <algorithm>

namespace tallymesh::attack {
namespace {

constexpr size_t kSmallestContent = 1100;  // what the smallest datagram holds
constexpr Duration kBallastLingers = 10s;
constexpr double kBallastAtOnce = 0.05;  // seconds of the link's time

}  // namespace

const pb::Certificate& Atlas::of(Scene& scene, RouterId router) {
  pb::Certificate& certificate = certificates_[router];
  if (certificate.links().empty()) certificate = scene.certificate_of(router).value_or(pb::Certificate());
  return certificate;
}

std::vector<RouterId> Atlas::neighbors(Scene& scene, RouterId router) {
  std::vector<RouterId> neighbors;
  for (const auto& link : of(scene, router).links()) neighbors.push_back(static_cast<RouterId>(link.neighbor()));
  return neighbors;
}

double Atlas::bytes_per_second(Scene& scene, RouterId from, RouterId to) {
  const auto& links = of(scene, from).links();
  const auto link = std::ranges::find(links, number(to), &pb::Certificate::Link::neighbor);
  return link == links.end() ? 0 : static_cast<double>(link->capacity_bps()) / 8;
}

void Atlas::extend(Scene& scene, Route& route, size_t routers) {
  while (route.size() < routers) {
    auto choices = neighbors(scene, route.back());
    std::erase_if(choices, [&](RouterId next) { return std::ranges::count(route, next) > 0; });
    if (choices.empty()) return;
    route.push_back(scene.dice.pick(choices));
  }
}

JunkRun::JunkRun(Scene& scene, Route route, wire::Class traffic_class)
    : route_(std::move(route)), run_(wire::run_id(scene.dice(), traffic_class)) {
  if (route_.front() == scene.gang.self()) key_ = scene.key_shared_with(route_.back());
}

Buffer JunkRun::next(Scene& scene, size_t payload_bytes, Duration age) {
  const Buffer payload(payload_bytes);
  Buffer frame;
  wire::RouteHeader::put(frame, route_, run_, sequence_++, wire::header_time(scene.router.packet_time() - age));
  if (key_) {
    scene.seal(*key_, frame, payload);
  } else {
    append(frame, as_bytes(scene.dice.junk(wire::kPacketTagSize)));
    append(frame, payload);
  }
  return frame;
}

Buffer unsealed_junk(Scene& scene, const Route& route, wire::RunId run, uint32_t sequence, size_t payload_bytes) {
  Buffer frame;
  wire::RouteHeader::put(frame, route, run, sequence, wire::header_time(scene.router.packet_time()));
  frame.resize(frame.size() + wire::kPacketTagSize + payload_bytes);
  return frame;
}

bool Barrage::add(Bytes frame) {
  if (frames_.size() + wire::kFrameOverhead + frame.size() > kSmallestContent) flush();
  wire::put_frame(frames_, frame);
  return is_open_;
}

void Barrage::flush() {
  if (!frames_.empty()) is_open_ = is_open_ && router_.send_unshaped(neighbor_, frames_);
  frames_.clear();
}

void Ballast::fill(Scene& scene, RouterId neighbor) {
  const RouterId self = scene.gang.self();
  if (!loads_.contains(neighbor)) {
    loads_.emplace(neighbor, Load{{scene, {self, neighbor}}, atlas_.bytes_per_second(scene, self, neighbor)});
  }
  loads_.at(neighbor).until = scene.now + kBallastLingers;
}

// Through the attacker's own queue, which is fair to each ingress, and so drops the junk first.
void Ballast::on_poll(Scene& scene) {
  std::erase_if(loads_, [&](const auto& entry) { return entry.second.until < scene.now; });
  for (auto& [neighbor, load] : loads_) {
    const auto size = static_cast<size_t>(std::clamp<double>(load.bytes_per_second / 500, 40, kLargeJunk));
    for (double left = kBallastAtOnce * load.bytes_per_second; left > 0; left -= static_cast<double>(size)) {
      if (scene.router.queue_is_full(neighbor) || !scene.router.send_frame(neighbor, load.junk.next(scene, size)))
        break;
    }
  }
}

}  // namespace tallymesh::attack
