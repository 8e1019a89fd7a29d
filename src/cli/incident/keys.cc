#include "cli/incident/keys.h"

#include "operator/shown_name.h"

namespace tallymesh::incident {

bool fits_keys(const verdict::Record& record, const Keys& keys) {
  return std::ranges::all_of(keys, [&](const auto& key) {
    return std::ranges::any_of(record.parties, [&](const verdict::Record::Party& router) {
      return router.name == parse_shown_name(key.first).name && router.generation == key.second;
    });
  });
}

}  // namespace tallymesh::incident
