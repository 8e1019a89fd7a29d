// Whose packet it is, by its source address.
#pragma once

#include <string>
#include <vector>

#include "base/hash_map.h"
#include "wire/ip.h"

namespace tallymesh::forward {

class Customers {
 public:
  // Each has a name and prefixes. Ids outlive this, so that what is known of a customer survives a reload.
  void configure(const auto& customers) {
    HashMap<std::string, CustomerId> by_name;
    for (const std::string& name : names_) by_name.try_emplace(name, static_cast<CustomerId>(by_name.size()));
    by_prefix_ = {};
    for (const auto& customer : customers) {
      if (static_cast<CustomerId>(names_.size()) == kAllCustomers) return;
      const auto [entry, is_new] = by_name.try_emplace(customer.name, static_cast<CustomerId>(names_.size()));
      if (is_new) names_.push_back(customer.name);
      for (const wire::Prefix& prefix : customer.prefixes) by_prefix_.insert(prefix, entry->second);
    }
  }

  CustomerId of(const wire::Address& source) const { return by_prefix_.find(source).value_or(CustomerId{0}); }
  void expect(const wire::Address& source) const { by_prefix_.expect(source); }
  std::string name_of(CustomerId customer) const {
    return customer == kAllCustomers ? "" : names_[static_cast<size_t>(customer)];
  }

 private:
  std::vector<std::string> names_{"other"};
  wire::PrefixTable<CustomerId> by_prefix_;
};

}  // namespace tallymesh::forward
