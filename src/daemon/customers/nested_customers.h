// Which customers lie within another's prefixes. An egress that knows only the wider one takes their packets for its.
#pragma once

#include <map>
#include <set>

#include "router/config.h"

namespace tallymesh {

// By the name of the wider one. A default prefix holds nobody, as it claims nothing at an egress.
using NestedCustomers = std::map<std::string, std::set<std::string>>;
NestedCustomers nested_among(const std::vector<Customer>& customers);

}  // namespace tallymesh
