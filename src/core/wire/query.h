// The question behind an operator's answer, and what routers sign in reply. manage/signed_queries.h says how they
// travel.
#pragma once

#include <vector>

#include "wire/certificate.h"

namespace tallymesh::wire {

// Some 400 items. A record that is queued behind one waits no longer than behind any other bulk message.
inline constexpr size_t kLargestQuery = 8 << 10;
inline constexpr int kMostQueryItems = 1024;  // their bits must fit into a signed body

inline constexpr std::string_view kDownItem = "down";
// The item that says that this link is down.
std::string down_item(std::string_view a, std::string_view b);

// The items that say that a router has taken what the operator has signed.
std::string dead_key_item(uint32_t router, uint32_t generation);
std::string record_item(std::string_view key);
std::string operator_key_item(const crypto::PublicKey& key);
std::string order_item(const pb::Signed& order);
inline constexpr std::string_view kOrderItem = "order:";
inline constexpr std::string_view kDeadKeyItem = "dead";
inline constexpr std::string_view kRecordItem = "record:";

// One item can stand for so many exclusions whose ids follow each other in sorted order, so that thousands fit a query.
// `congested` verdicts have runs of their own.
inline constexpr size_t kIdsInARun = 32;
inline bool is_congested_item(std::string_view item) { return item.starts_with("congested:"); }
std::string run_item(std::span<const std::string_view> ids);
// Empty unless it is such an item.
std::string_view first_id_of_run(std::string_view item);

bool fits(const pb::Query& query);
// Empty if it is malformed or too long.
std::optional<pb::Query> read_query(Bytes bytes);

// Empty unless this router signed it, under this certificate, in answer to just this query.
std::optional<pb::Holding> open_holding(const pb::Signed& envelope, const Certificate& signer, Bytes query);
bool holds(const pb::Holding& holding, size_t item);

// A query that has left its asker, with the answers that have come so far.
struct QueryOutcome {
  struct Answer {
    pb::Holding says;
    pb::Signed envelope;
    pb::Signed certificate;  // its signer's
  };

  std::string query;
  size_t asked = 0;       // routers, the asker among them unless it was left out
  Duration round_trip{};  // to the furthest of them, by the map
  std::vector<Answer> answers;
};

}  // namespace tallymesh::wire
