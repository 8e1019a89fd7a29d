#include "wire/query.h"

namespace tallymesh::wire {

std::string down_item(std::string_view a, std::string_view b) {
  const auto [first, second] = std::minmax(a, b);
  return std::string(kDownItem).append(":").append(first).append(":").append(second);
}

bool fits(const pb::Query& query) {
  return query.items_size() <= kMostQueryItems && query.ByteSizeLong() <= kLargestQuery;
}

std::optional<pb::Query> read_query(Bytes bytes) {
  pb::Query query;
  if (bytes.size() > kLargestQuery || !parse(query, bytes) || query.challenges().empty() || !fits(query))
    return std::nullopt;
  return query;
}

std::optional<pb::Holding> open_holding(const pb::Signed& envelope, const Certificate& signer, Bytes query) {
  const auto says = peek<pb::Holding>(envelope);
  const bool is_to_the_point = says && says->router() == number(signer.id) && says->serial() == signer.serial &&
                               says->query() == as_text(crypto::sha256(query));
  return is_to_the_point ? open<pb::Holding>(envelope, signer.key) : std::nullopt;
}

bool holds(const pb::Holding& holding, size_t item) {
  return item / 8 < holding.held().size() && (holding.held()[item / 8] >> item % 8 & 1) != 0;
}

}  // namespace tallymesh::wire
