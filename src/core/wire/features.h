// What a release can do beyond version 9 of the protocol. A change that older routers would not understand is a
// feature, which routers advertise, and use only with those that have it: see neighbor/features.h. So the version
// stays.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>

namespace tallymesh::wire {

struct Feature {
  uint8_t number = 0;  // below 64, and never given out twice. 63 is for trials
  std::string_view name;
};

inline constexpr Feature kLinkProbes{0, "probes"};  // see link_probe.h

// Of this release. The host serves those of them that need real wires, so a simulated router has none.
inline constexpr std::array kFeatures{kLinkProbes};

using FeatureSet = uint64_t;  // bit N stands for feature N

constexpr bool has(FeatureSet set, uint8_t number) { return (set >> number & 1) != 0; }

constexpr FeatureSet set_of(std::span<const Feature> features) {
  FeatureSet set = 0;
  for (const Feature& feature : features) set |= FeatureSet{1} << feature.number;
  return set;
}

// As in "protocol 9, features: probes".
std::string protocol_text(std::span<const Feature> features);

}  // namespace tallymesh::wire
