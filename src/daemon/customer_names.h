// Since when each customer has had its prefixes at this router. What they sent before is counted under another name, so
// the router has all of a customer's counts only from then on.
#pragma once

#include <filesystem>
#include <map>
#include <optional>

#include "router/config.h"

namespace tallymesh {

class CustomerNames {
 public:
  // With no file, nothing has been counted, or only by a release that kept none: `customers` then pass for old ones.
  CustomerNames(const std::filesystem::path& file, const std::vector<Customer>& customers);

  bool differs_from(const std::vector<Customer>& customers) const;
  // What is new has no date until the next call of date().
  void configure(const std::vector<Customer>& customers);
  // `from` is the beginning of the counts that are being saved. Returns the file's text, if that has changed.
  std::optional<std::string> date(double from);
  // Of its latest prefix, in Unix seconds, or `undated`. 0 if it is no customer here.
  double since(const std::string& customer, double undated) const;

 private:
  using Dates = std::map<std::string, std::map<std::string, std::optional<double>>>;  // by customer and prefix

  Dates dates_for(const std::vector<Customer>& customers, std::optional<double> if_new = std::nullopt) const;

  Dates dates_;
  bool has_changed_ = false;
};

}  // namespace tallymesh
