// Since when each customer has had its prefixes at this router. What they sent before is counted under another name, so
// the router has all of a customer's counts only from then on. That is a place in the order of the files of counts, and
// no time of day, as the clock may be wrong when a name is given.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <optional>

#include "daemon/customers/recovered_counts.h"
#include "router/config.h"

namespace tallymesh {

class CustomerNames {
 public:
  struct Since {
    uint64_t file = 0;  // the number of the first that counts under the name
    double date = 0;    // in place of that, from a build that stored Unix seconds
    bool operator==(const Since&) const = default;
  };
  static constexpr uint64_t kNextFile = UINT64_MAX;

  // If no file was ever kept, nothing has been counted, or only by an early release: `customers` then pass for old
  // ones.
  CustomerNames(const std::filesystem::path& file, const std::vector<Customer>& customers, bool was_kept);

  // What is new counts from kNextFile, until the next call of begin().
  void configure(const std::vector<Customer>& customers);
  bool has_changed() const { return has_changed_; }
  // Returns the text to store.
  std::string begin(uint64_t file);
  // Of its latest prefix. Zeros if it is no customer here.
  Since since(const std::string& customer) const;
  // No later file may have a lower number, even if all have been deleted.
  uint64_t latest_file() const;
  // The customer's present prefixes.
  NameDigests digests_of(const std::string& customer) const;
  // All present prefixes that had their names already in that file, for counts that begin at that date.
  NameDigests digests_by(uint64_t file, const std::function<double()>& date) const;
  // Those of that naming, if it is the present one or was found at the start. Else none.
  NameDigests digests_in(uint64_t naming) const;

 private:
  using Names = std::map<std::string, std::map<std::string, Since>>;  // by customer and prefix

  Names names_for(const std::vector<Customer>& customers, Since if_new) const;

  NameDigests all_digests() const;

  Names names_;
  NameDigests found_;
  bool has_changed_ = false;
};

}  // namespace tallymesh
