// Looks up the items of a query in what this router knows, and signs the result. No item costs a walk of the map.
#pragma once

#include "audit/admissions.h"
#include "wire/query.h"

namespace tallymesh {

class Holdings {
 public:
  Holdings(const tally::Context& context, const audit::Admissions& admissions)
      : context_(context), admissions_(admissions) {}

  // Empty if the query is malformed.
  std::optional<pb::Signed> answer(Bytes query);

 private:
  bool holds(std::string_view item);
  bool holds_run(std::string_view item, std::string_view first_id) const;
  bool holds_congested_run(std::string_view item, std::string_view first_id);
  bool is_down(const std::string& a, const std::string& b);
  std::vector<RouterId> routers_called(const std::string& name);
  void index_names();

  const tally::Context& context_;
  const audit::Admissions& admissions_;
  std::multimap<std::string, RouterId> by_name_;
  std::vector<std::string> congested_;  // their ids, sorted at most once for a query
  uint64_t certificates_indexed_ = 0;
};

}  // namespace tallymesh
