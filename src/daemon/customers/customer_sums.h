// Adds up what an ingress has counted in several spans of time.
#pragma once

#include <array>
#include <optional>

#include "base/hash_map.h"
#include "wire/status.pb.h"

namespace tallymesh {

// With all the detail, but for round trips.
class CustomerSums {
 public:
  // Of one customer, unless that is empty, and what may have been anybody's.
  void add(const pb::CustomerCounts& counts, std::string_view customer = {});
  // The largest loss first.
  pb::CustomerCounts result() const;

 private:
  void add(const pb::Loss& loss, double from, double until);

  std::optional<std::pair<double, double>> span_;
  uint64_t unread_ = 0;
  uint64_t undelivered_ = 0;
  uint64_t undelivered_of_others_ = 0;
  HashMap<std::string, uint64_t> at_egresses_;
  HashMap<std::string, uint64_t> sent_;
  HashMap<std::string, pb::Loss> losses_;  // by customer, cause and place
};

// For the metrics, and so bounded. Those that came first keep their names, and all later ones share kTheRest.
struct CustomerTotals {
  struct Customer {
    uint64_t sent = 0;
    uint64_t unreported = 0;
    std::array<uint64_t, pb::Loss::Cause_ARRAYSIZE> lost{};
  };
  struct Egress {
    double sum_s = 0;
    uint64_t count = 0;
  };

  static constexpr size_t kMostNames = 256;
  static constexpr const char* kTheRest = "*";

  // A rate misses what a series is born with, so each begins at 0 as soon as its name is known.
  void expect(const std::string& customer);
  void add(const pb::CustomerCounts& counts);

  HashMap<std::string, Customer> customers;
  HashMap<std::string, Egress> egresses;
};

}  // namespace tallymesh
