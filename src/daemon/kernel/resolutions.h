// What ARP and neighbour discovery have found. Several devices' subnets may hold an address, and only this says on
// which of them it is.
#pragma once

#include <map>

#include "wire/ip.h"

namespace tallymesh {

class Resolutions {
 public:
  // Reads the kernel's tables. Throws std::system_error.
  Resolutions();

  // Whether it has answered there. Empty if the kernel has not asked, or does not on such a device.
  std::optional<bool> of(const std::string& device, const wire::Address& address) const;

 private:
  std::map<std::pair<unsigned, wire::Address>, bool> found_;  // by the device's index
};

}  // namespace tallymesh
