#include "daemon/source_addresses.h"

#include <algorithm>

namespace tallymesh {
namespace {

enum class Fitness { kOnlyOurs, kSharedSubnet, kSharedAddress, kUnfit };  // the best first

wire::PrefixTable<int> lengths_of(std::span<const wire::Prefix> prefixes) {
  wire::PrefixTable<int> lengths;
  for (const wire::Prefix& prefix : prefixes) lengths.insert(prefix, prefix.length);
  return lengths;
}

}  // namespace

MeshSources sources_into_mesh(std::span<const AssignedAddress> addresses, unsigned tun,
                              std::span<const wire::Prefix> own, std::span<const wire::Prefix> others) {
  const auto ours = lengths_of(own);
  const auto theirs = lengths_of(others);
  const auto fitness = [&](const AssignedAddress& one) {
    const int length = ours.find(one.address).value_or(-1);
    const int rival = theirs.find(one.address).value_or(-1);
    if (one.is_deprecated || length < 0 || rival > length) return Fitness::kUnfit;
    if (rival < length) return Fitness::kOnlyOurs;
    return length < 128 ? Fitness::kSharedSubnet : Fitness::kSharedAddress;
  };
  // Left to itself, the kernel takes the first in IPv4, and in IPv6 any that is not deprecated.
  const auto choose = [&](bool is_ipv4) -> std::optional<wire::Address> {
    std::vector<AssignedAddress> choice;
    std::ranges::copy_if(addresses, std::back_inserter(choice), [&](const AssignedAddress& one) {
      return wire::is_ipv4(one.address) == is_ipv4 && one.is_global && !one.is_tentative &&
             (is_ipv4 || !one.is_deprecated);
    });
    if (choice.empty() || std::ranges::count(choice, tun, &AssignedAddress::device) > 0) return std::nullopt;
    const AssignedAddress best = std::ranges::min(choice, {}, fitness);
    const AssignedAddress feared = is_ipv4 ? choice.front() : std::ranges::max(choice, {}, fitness);
    return fitness(best) < fitness(feared) ? std::optional(best.address) : std::nullopt;
  };
  return {choose(/*is_ipv4=*/true), choose(/*is_ipv4=*/false)};
}

}  // namespace tallymesh
