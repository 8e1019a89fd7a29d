#include "wire/query.h"

#include <fmt/format.h>

namespace tallymesh::wire {
namespace {

constexpr std::string_view kRunItem = "run:";
constexpr size_t kRunDigestBytes = 20;

}  // namespace

std::string down_item(std::string_view a, std::string_view b) {
  const auto [first, second] = std::minmax(a, b);
  return std::string(kDownItem).append(":").append(first).append(":").append(second);
}

std::string dead_key_item(uint32_t router, uint32_t generation) {
  return fmt::format("{}:{}:{}", kDeadKeyItem, router, generation);
}

std::string record_item(std::string_view key) { return std::string(kRecordItem).append(key); }

std::string operator_key_item(const crypto::PublicKey& key) {
  return fmt::format("operator:{:02x}", fmt::join(key, ""));
}

std::string order_item(const pb::Signed& order) {
  return fmt::format("{}{:02x}", kOrderItem, fmt::join(signature_id(order), ""));
}

std::string run_item(std::span<const std::string_view> ids) {
  const crypto::Digest digest = crypto::sha256(as_bytes(fmt::format("{}\n", fmt::join(ids, "\n"))));
  return fmt::format("{}{:02x}:{}", kRunItem, fmt::join(std::span(digest).first(kRunDigestBytes), ""), ids.front());
}

std::string_view first_id_of_run(std::string_view item) {
  constexpr size_t kHeading = kRunItem.size() + 2 * kRunDigestBytes + 1;
  return item.starts_with(kRunItem) && item.size() > kHeading ? item.substr(kHeading) : std::string_view();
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
