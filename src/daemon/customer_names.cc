#include "daemon/customer_names.h"

#include <fmt/format.h>

#include "operator/files.h"
#include "operator/json.h"

namespace tallymesh {
namespace {

using StoredDates = std::map<std::string, std::map<std::string, double>>;

// If it is damaged, every prefix is new.
StoredDates dates_in(const std::filesystem::path& file) try {
  return Json::parse(read_file(file)).get<StoredDates>();
} catch (const std::exception&) {
  return {};
}

}  // namespace

CustomerNames::CustomerNames(const std::filesystem::path& file, const std::vector<Customer>& customers) {
  std::error_code error;
  if (!std::filesystem::exists(file, error) && !error) {
    dates_ = dates_for(customers, 0);
    has_changed_ = true;
    return;
  }
  for (const auto& [name, prefixes] : dates_in(file)) dates_[name].insert(prefixes.begin(), prefixes.end());
  configure(customers);
}

CustomerNames::Dates CustomerNames::dates_for(const std::vector<Customer>& customers,
                                              std::optional<double> if_new) const {
  Dates next;
  for (const Customer& customer : customers) {
    const auto known = dates_.find(customer.name);
    for (const wire::Prefix& prefix : customer.prefixes) {
      const std::string key = fmt::format("{:02x}/{}", fmt::join(prefix.address, ""), prefix.length);
      next[customer.name][key] = known != dates_.end() && known->second.contains(key) ? known->second.at(key) : if_new;
    }
  }
  return next;
}

bool CustomerNames::differs_from(const std::vector<Customer>& customers) const {
  return dates_for(customers) != dates_;
}

void CustomerNames::configure(const std::vector<Customer>& customers) {
  Dates next = dates_for(customers);
  has_changed_ |= next != dates_;
  dates_ = std::move(next);
}

std::optional<std::string> CustomerNames::date(double from) {
  if (!std::exchange(has_changed_, false)) return std::nullopt;
  StoredDates stored;
  for (auto& [name, prefixes] : dates_) {
    for (auto& [prefix, since] : prefixes) stored[name][prefix] = since.emplace(since.value_or(from));
  }
  return Json(stored).dump();
}

double CustomerNames::since(const std::string& customer, double undated) const {
  double latest = 0;
  if (const auto known = dates_.find(customer); known != dates_.end()) {
    for (const auto& [prefix, since] : known->second) latest = std::max(latest, since.value_or(undated));
  }
  return latest;
}

}  // namespace tallymesh
