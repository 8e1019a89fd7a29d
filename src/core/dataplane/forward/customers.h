// Whose packet it is, by its source address, and how many each customer has sent.
#pragma once

#include <string>
#include <vector>

#include "base/hash_map.h"
#include "wire/ip.h"

namespace tallymesh::forward {

class Customers {
 public:
  using Sent = HashMap<CustomerId, uint64_t>;

  Customers() = default;
  Customers(const Customers&) = delete;

  // Each has a name and prefixes. Ids outlive this, so that what is known of a customer survives a reload.
  void configure(const auto& customers) {
    HashMap<std::string, CustomerId> by_name;
    for (const std::string& name : names_) by_name.try_emplace(name, static_cast<CustomerId>(by_name.size()));
    gather();
    by_prefix_ = {};
    for (const auto& customer : customers) {
      const auto [entry, is_new] = by_name.try_emplace(customer.name, static_cast<CustomerId>(names_.size()));
      if (is_new) names_.push_back(customer.name);
      for (const wire::Prefix& prefix : customer.prefixes) by_prefix_.insert(prefix, {entry->second, prefix.length});
    }
  }

  void prefetch(const wire::Address& source) const { by_prefix_.prefetch(source); }
  // Of a packet that has entered elsewhere, from a `site` that is so long a prefix. Only a customer's prefix that lies
  // within the site can have been written for it. A wider one, or a default one, may mean "whatever else enters here".
  std::optional<CustomerId> owner_of(const wire::Address& source, uint8_t site) const {
    const Entry* entry = entry_of(source, /*with_default=*/false);
    return entry == &other_ || entry->length < site ? std::nullopt : std::optional(entry->customer);
  }
  // Counts one packet, and says whose it is.
  CustomerId count(const wire::Address& source) {
    const Entry* entry = entry_of(source);
    if (entry->packets == 0) counting_.push_back(entry);
    if (++entry->packets == UINT16_MAX) sent_[entry->customer] += std::exchange(entry->packets, 1) - 1;
    return entry->customer;
  }
  // Since the last call.
  Sent take_sent() { return gather(), std::exchange(sent_, {}); }

  std::string name_of(CustomerId customer) const {
    return customer == kAllCustomers ? "" : names_[static_cast<size_t>(customer)];
  }

 private:
  // The count is small, and lies in the line that the lookup has just read, so a packet touches no other memory for it.
  struct Entry {
    CustomerId customer{};
    uint8_t length = 0;
    mutable uint16_t packets = 0;
  };

  const Entry* entry_of(const wire::Address& source, bool with_default = true) const {
    const Entry* entry = &other_;
    by_prefix_.any_match(
        source, [&](const Entry& longest) { return (entry = &longest) != nullptr; }, with_default);
    return entry;
  }
  // Also before the table changes, which moves its entries.
  void gather() {
    for (const Entry* entry : counting_) sent_[entry->customer] += std::exchange(entry->packets, 0);
    counting_.clear();
  }

  std::vector<std::string> names_{kOtherCustomer};
  wire::PrefixTable<Entry> by_prefix_;
  Entry other_;
  std::vector<const Entry*> counting_;  // those that have packets
  Sent sent_;
};

}  // namespace tallymesh::forward
