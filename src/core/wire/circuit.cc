#include "wire/circuit.h"

namespace tallymesh::wire {
namespace {

constexpr uint8_t kCircuitCheckByte = 1;

}  // namespace

// A later release may append to it.
std::optional<CircuitCheck> CircuitCheck::parse(Bytes content) {
  Reader reader(content);
  if (reader.get<uint8_t>() != kCircuitCheckByte) return std::nullopt;
  const CircuitCheck check{reader.get<uint8_t>(),    reader.get<uint8_t>(),    reader.get<uint32_t>(),
                           reader.get<CircuitSet>(), reader.get<CircuitSet>(), reader.get<uint8_t>()};
  const bool is_sound = reader.ok() && check.circuit < check.circuits && check.circuits <= kMostCircuits;
  return is_sound ? std::optional(check) : std::nullopt;
}

void CircuitCheck::put(Buffer& content) const {
  content.insert(content.end(), {kCircuitCheckByte, circuit, circuits});
  tallymesh::put(content, round);
  tallymesh::put(content, heard);
  tallymesh::put(content, accepted);
  content.push_back(spread_ms);
}

}  // namespace tallymesh::wire
