// Looks up the items of a query in what this router knows, and signs the result with counts of all that it holds.
// No item costs a walk of the map, and the counts take one only when the map has changed.
#pragma once

#include "control/audit/admissions.h"
#include "control/context.h"
#include "manage/orders.h"
#include "wire/query.h"

namespace tallymesh {

class QueryAnswers {
 public:
  QueryAnswers(const control::Context& context, const audit::Admissions& admissions, const Orders& orders,
               std::function<size_t()> certified_size)
      : context_(context), admissions_(admissions), orders_(orders), certified_size_(std::move(certified_size)) {}

  // Empty if the query is malformed.
  std::optional<pb::Signed> answer(Bytes query);

 private:
  struct MapCounts {
    std::tuple<uint64_t, uint64_t, int, size_t>
        as_of;  // the map's revision and certificates, the convicts, and the size
    size_t routers = 0;
    size_t links_down = 0;
  };

  void add_counts(pb::Holding& says);
  bool holds(std::string_view item);
  bool is_dead_key(const std::string& router, const std::string& generation) const;
  bool holds_run(std::string_view item, std::string_view first_id) const;
  bool holds_congested_run(std::string_view item, std::string_view first_id);
  bool holds_order(std::string_view item);
  bool is_down(const std::string& a, const std::string& b);
  std::vector<RouterId> routers_called(const std::string& name);
  void index_names();

  const control::Context& context_;
  const audit::Admissions& admissions_;
  const Orders& orders_;
  std::function<size_t()> certified_size_;
  std::optional<MapCounts> counted_;
  std::multimap<std::string, RouterId> by_name_;
  std::vector<std::string> congested_;  // their ids, sorted at most once for a query
  std::set<std::string> held_orders_;   // their items, likewise
  std::string operator_key_;            // its item, likewise
  uint64_t certificates_indexed_ = 0;
};

}  // namespace tallymesh
