#include "daemon/customers/nested_customers.h"

namespace tallymesh {

NestedCustomers nested_among(const std::vector<Customer>& customers) {
  wire::PrefixTable<const Customer*> owners;
  for (const Customer& customer : customers) {
    for (const wire::Prefix& prefix : customer.prefixes) owners.insert(prefix, &customer);
  }
  NestedCustomers nested;
  for (const Customer& customer : customers) {
    for (const wire::Prefix& prefix : customer.prefixes) {
      bool is_wider = false;  // the longest come first
      const auto note = [&](const Customer* owner) {
        if (is_wider && owner != &customer) nested[owner->name].insert(customer.name);
        is_wider |= owner == &customer;
        return false;
      };
      owners.any_match(prefix.address, note, /*with_default=*/false);
    }
  }
  return nested;
}

}  // namespace tallymesh
