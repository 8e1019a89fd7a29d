#include "daemon/customers/customer_names.h"

#include <fmt/format.h>

#include <cmath>

#include "daemon/store/state_files.h"
#include "operator/files.h"
#include "operator/json.h"

namespace tallymesh {
namespace {

using StoredNames = std::map<std::string, std::map<std::string, Json>>;

// If it is damaged or lost, every prefix is new.
StoredNames names_in(const std::filesystem::path& file) try {
  return Json::parse(read_file(file)).get<StoredNames>();
} catch (const std::exception&) {
  return {};
}

uint64_t digest_of_name(const std::string& customer, const std::string& prefix) {
  return short_digest_of(prefix + " " + customer);
}

}  // namespace

CustomerNames::CustomerNames(const std::filesystem::path& file, const std::vector<Customer>& customers, bool was_kept) {
  if (!was_kept) {
    names_ = names_for(customers, {});
    has_changed_ = true;
    return;
  }
  for (const auto& [name, prefixes] : names_in(file)) {
    for (const auto& [prefix, since] : prefixes) {
      if (since.is_number_unsigned()) names_[name][prefix].file = since;
      if (since.is_number_float()) names_[name][prefix].date = since;
    }
  }
  found_ = all_digests();
  configure(customers);
}

CustomerNames::Names CustomerNames::names_for(const std::vector<Customer>& customers, Since if_new) const {
  Names next;
  for (const Customer& customer : customers) {
    const auto known = names_.find(customer.name);
    for (const wire::Prefix& prefix : customer.prefixes) {
      const std::string key = fmt::format("{:02x}/{}", fmt::join(prefix.address, ""), prefix.length);
      next[customer.name][key] = known != names_.end() && known->second.contains(key) ? known->second.at(key) : if_new;
    }
  }
  return next;
}

void CustomerNames::configure(const std::vector<Customer>& customers) {
  Names next = names_for(customers, {.file = kNextFile});
  has_changed_ |= next != names_;
  names_ = std::move(next);
}

std::string CustomerNames::begin(uint64_t file) {
  has_changed_ = false;
  StoredNames stored;
  for (auto& [name, prefixes] : names_) {
    for (auto& [prefix, since] : prefixes) {
      since.file = std::min(since.file, file);
      stored[name][prefix] = since.date > 0 ? Json(since.date) : Json(since.file);
    }
  }
  return Json(stored).dump();
}

CustomerNames::Since CustomerNames::since(const std::string& customer) const {
  Since latest;
  if (const auto known = names_.find(customer); known != names_.end()) {
    for (const auto& [prefix, since] : known->second)
      latest = {std::max(latest.file, since.file), std::max(latest.date, since.date)};
  }
  return latest;
}

NameDigests CustomerNames::digests_of(const std::string& customer) const {
  NameDigests digests;
  if (const auto known = names_.find(customer); known != names_.end()) {
    for (const auto& [prefix, since] : known->second) digests.push_back(digest_of_name(customer, prefix));
  }
  std::ranges::sort(digests);
  return digests;
}

NameDigests CustomerNames::digests_by(uint64_t file, const std::function<double()>& date) const {
  NameDigests digests;
  std::optional<double> begins;
  for (const auto& [name, prefixes] : names_) {
    for (const auto& [prefix, since] : prefixes) {
      if (since.date > 0 && !begins) begins = date();
      if (since.file <= file && since.date <= begins.value_or(0)) digests.push_back(digest_of_name(name, prefix));
    }
  }
  std::ranges::sort(digests);
  return digests;
}

NameDigests CustomerNames::all_digests() const {
  return digests_by(kNextFile, [] { return HUGE_VAL; });
}

NameDigests CustomerNames::digests_in(uint64_t naming) const {
  for (const NameDigests& digests : {found_, all_digests()}) {
    if (naming_of(digests) == naming) return digests;
  }
  return {};
}

uint64_t CustomerNames::latest_file() const {
  uint64_t latest = 0;
  for (const auto& [name, prefixes] : names_) {
    for (const auto& [prefix, since] : prefixes) latest = std::max(latest, since.file == kNextFile ? 0 : since.file);
  }
  return latest;
}

}  // namespace tallymesh
