// A standing promise, which needs no messages. Half of each link is divided evenly among the ways by which packets can
// come to it, and no queue drops a protected packet while its way keeps within that floor. A way and the link make a
// segment, so the floor follows from certificates, and the segment's upstream end meters it as the queue's owner does.
#pragma once

#include "base/hash_map.h"
#include "routing/paths.h"
#include "tally/context.h"

namespace tallymesh::tally {

class Floors {
 public:
  explicit Floors(const Context& context) : context_(context) {}

  // Meters a protected packet that is about to be queued, for the segments that begin here and those whose last link
  // does. Returns whether this router must not drop it.
  bool add(const wire::Packet& packet, size_t position) {
    const Route route = packet.stamp.route.copy();
    const auto here = route.begin() + position;
    bool is_kept = false;
    for (size_t inner = 1; inner <= context_.self.certificate.max_adjacent; ++inner) {
      if (position + inner + 1 < route.size()) add({here, here + inner + 2}, packet.bytes.size());
      if (position >= inner) is_kept |= add({here - inner, here + 2}, packet.bytes.size()) <= limits::kKeptBurst;
    }
    return is_kept;
  }

  // Whether what this router has sent since then kept within the floors of all the segment's inner routers. One excess
  // voids it all, since that may have overtaken the rest.
  bool held(Route segment, Instant since) const {
    for (; segment.size() > 2; segment.pop_back()) {
      if (meters_.contains(segment) && meters_.at(segment).exceeded >= since) return false;
    }
    return true;
  }

  void poll() {
    const Instant old = context_.clock.now() - limits::kFullnessMemory;
    meters_.erase_if([&](const auto& meter) { return meter.second.empty_at < old; });
  }

 private:
  // A leaky bucket, which every packet fills: so a flood is promised nothing.
  struct Meter {
    Instant empty_at{};
    Instant exceeded = Instant::min();
  };

  // Returns how far the segment now is ahead of its floor. Reports and summaries go first, and may fill a thin link.
  Duration add(const Route& segment, size_t bytes) {
    const double link =
        static_cast<double>(routing::capacity_of(context_.topology, segment.end()[-2], segment.back())) / 8;
    if (link == 0) return 0s;
    double floor = link / 2 - limits::urgent_bytes_per_second(link);
    for (size_t place = 1; place + 1 < segment.size(); ++place) {
      floor /= static_cast<double>(std::max<size_t>(context_.topology.node(segment[place]).edges.size(), 2) - 1);
    }
    const Instant now = context_.clock.now();
    const auto cost = std::chrono::duration_cast<Duration>(static_cast<double>(bytes) / std::max(floor, 1.0) * 1s);
    Meter& meter = meters_[segment];
    meter.empty_at = std::min(std::max(meter.empty_at, now) + cost, now + 2 * limits::kKeptBurst);
    if (meter.empty_at - now > limits::kPromisedBurst) meter.exceeded = now;
    return meter.empty_at - now;
  }

  const Context& context_;
  HashMap<Route, Meter> meters_;
};

}  // namespace tallymesh::tally
