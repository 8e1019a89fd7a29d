#include "wire/features.h"

#include "wire/datagram.h"

namespace tallymesh::wire {

std::string protocol_text(std::span<const Feature> features) {
  std::string text = "protocol " + std::to_string(kVersion) + ", features:";
  for (const Feature& feature : features) text.append(" ").append(feature.name);
  return features.empty() ? text + " none" : text;
}

}  // namespace tallymesh::wire
