// The few words that every other folder speaks: routers, routes, bytes and the two kinds of time.
#pragma once

#include <absl/container/inlined_vector.h>

#include <chrono>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/instant.h"

namespace tallymesh {

using namespace std::chrono_literals;

// Chosen by the operator and stated in the router's certificate. Small and dense, so that it can index a table.
enum class RouterId : uint16_t {};
constexpr uint16_t number(RouterId id) { return static_cast<uint16_t>(id); }

// No router has this id. Inside a segment it matches every router.
inline constexpr RouterId kAnyRouter{UINT16_MAX};

// Ingress first, egress last.
using Route = absl::InlinedVector<RouterId, 12>;

// A link, whichever way it is crossed.
using LinkId = std::pair<RouterId, RouterId>;
constexpr LinkId link_between(RouterId a, RouterId b) { return a < b ? LinkId{a, b} : LinkId{b, a}; }

// The first hop for which `test(route[hop], route[hop + 1])` holds.
template <typename Test>
std::optional<size_t> find_hop(std::span<const RouterId> route, Test test) {
  for (size_t hop = 0; hop + 1 < route.size(); ++hop) {
    if (test(route[hop], route[hop + 1])) return hop;
  }
  return std::nullopt;
}

template <typename Test>
bool any_hop(std::span<const RouterId> route, Test test) {
  return find_hop(route, test).has_value();
}

// An index into the ingress's own list of customers.
enum class CustomerId : uint32_t {};
inline constexpr CustomerId kAllCustomers{UINT32_MAX};
inline constexpr const char* kOtherCustomer = "other";  // has the sources that no other has

// Random for each start of a router. What one boot saw says nothing about another.
enum class BootId : uint64_t {};

using Bytes = std::span<const uint8_t>;
using Buffer = std::vector<uint8_t>;

inline Bytes as_bytes(std::string_view text) { return {reinterpret_cast<const uint8_t*>(text.data()), text.size()}; }
inline std::string_view as_text(Bytes bytes) { return {reinterpret_cast<const char*>(bytes.data()), bytes.size()}; }

// Time since the Unix epoch as the mesh keeps it: roughly the same at every router.
using MeshTime = std::chrono::time_point<std::chrono::system_clock, Duration>;

// Mesh time less packet time: see clock.h. In whole seconds, so that routers can agree on it exactly.
using Shift = std::chrono::seconds;

// Epoch N is second N of mesh time.
using Epoch = uint32_t;

constexpr double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace tallymesh
