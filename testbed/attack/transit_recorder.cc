#include "attack/transit_recorder.h"

#include <cmath>
#include <nlohmann/json.hpp>

namespace tallymesh::attack {

void TransitRecorder::record(const Crossing& crossing, double now) {
  poll(now);
  Counts& counts = segments_[crossing.segment];
  ++counts.packets;
  counts.destroyed += crossing.is_destroyed ? 1 : 0;
  counts.full |= crossing.is_full;
  const auto& route = crossing.packet.header.route;
  if (!crossing.packet.payload.empty()) counts.ends.insert({route[0], route[route.size() - 1]});
  if (crossing.packet.header.traffic_class() == wire::Class::kProtected) {
    counts.protected_bytes += crossing.packet.bytes.size();
  } else if (crossing.is_destroyed) {
    counts.destroyed_unprotected_bytes += crossing.packet.bytes.size();
  }
}

void TransitRecorder::poll(double now) {
  if (now < second_ + 1) return;
  flush();
  second_ = std::floor(now);
}

void TransitRecorder::flush() {
  for (const auto& [segment, counts] : std::exchange(segments_, {})) {
    const nlohmann::ordered_json line{{"t", second_},
                                      {"router", router_name_},
                                      {"segment", segment},
                                      {"packets", counts.packets},
                                      {"destroyed", counts.destroyed},
                                      {"protected_bytes", counts.protected_bytes},
                                      {"destroyed_unprotected_bytes", counts.destroyed_unprotected_bytes},
                                      {"full", counts.full},
                                      {"ends", counts.ends}};
    write_line_(line.dump());
  }
}

}  // namespace tallymesh::attack
