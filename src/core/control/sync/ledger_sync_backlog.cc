// How a router that returns fetches what it has missed. With f = 20 that is 40 kB for each conviction, and every
// neighbour would send it all. So a neighbour that owes it much says so and waits. The router lets the first go ahead,
// and then sends the others a fresh list of its records, by which they mostly owe nothing.
//
// A list only strikes out what its sender holds, and a neighbour's end mark stays behind all that it owes. So the first
// neighbour decides how soon the ledger comes, and never what comes.
#include "control/sync/ledger_sync.h"

namespace tallymesh::verdict {
namespace {

constexpr size_t kLargeBacklog = 64 << 10;  // bytes. Less is not worth a round trip
constexpr Duration kLongestFirstFetch = 2s;

bool is_syncing(const link::Neighbor* link) { return link && link->state() == link::State::kSyncing; }

}  // namespace

void LedgerSync::hold_back_if_large(RouterId neighbor, Peer& peer) {
  if (peer.turn != Turn::kMayAsk || !peer.has_sent_inventory) return;
  size_t bytes = 0;
  for (auto owed = peer.owed.begin(); owed != peer.owed.end() && bytes < kLargeBacklog; ++owed) {
    const auto record = ledger_.records().find(owed->first);
    if (record != ledger_.records().end() && owed->second != Form::kOffer)
      bytes += record->second.message->ByteSizeLong();
  }
  pb::Control message;
  message.set_backlog(true);
  if (bytes >= kLargeBacklog && links_.send(neighbor, message)) peer.turn = Turn::kWaiting;
}

bool LedgerSync::holds_back_from(RouterId neighbor) const {
  const auto peer = peers_.find(neighbor);
  return peer != peers_.end() && peer->second.turn == Turn::kWaiting;
}

Rejection LedgerSync::on_backlog(RouterId from) {
  Peer& peer = peers_[from];
  if (std::exchange(peer.has_told_backlog, true)) return counters_.reject(Reject::kUnexpected);
  peer.owes_list = any_owed_ = true;
  if (!first_fetch_) first_fetch_ = {from, clock_.now() + kLongestFirstFetch};
  return std::nullopt;
}

bool LedgerSync::is_first_fetch_on() const {
  return first_fetch_ && clock_.now() < first_fetch_->until && is_syncing(links_.find(first_fetch_->from));
}

bool LedgerSync::keeps_a_neighbor_waiting() const {
  const auto waits = [](const auto& peer) { return peer.second.owes_list; };
  return is_first_fetch_on() && std::ranges::any_of(peers_, waits);
}

// On a link that is level already, no news may wait.
void LedgerSync::tell_list(RouterId neighbor, Peer& peer) {
  if (is_first_fetch_on() && neighbor != first_fetch_->from && is_syncing(links_.find(neighbor))) return;
  pb::Control message;
  pb::Inventory& list = *message.mutable_record_list();
  list_records(list);
  // Findings wait while a router starts, and another copy would not end that.
  for (const Record* finding : ledger_.waiting_findings()) list.add_records(hash_of(*finding, list.salt()));
  peer.owes_list = !links_.send(neighbor, message);
}

Rejection LedgerSync::on_record_list(RouterId from, const pb::Inventory& list) {
  Peer& peer = peers_[from];
  if (peer.turn != Turn::kWaiting) return counters_.reject(Reject::kUnexpected);
  peer.turn = Turn::kGoesAhead;
  std::vector<uint64_t> theirs(list.records().begin(), list.records().end());
  std::ranges::sort(theirs);
  const auto is_listed = [&](const std::string& key) {
    const auto record = ledger_.records().find(key);
    return record != ledger_.records().end() &&
           std::ranges::binary_search(theirs, hash_of(record->second, list.salt()));
  };
  std::erase_if(peer.owed, [&](const auto& owed) { return is_listed(owed.first); });
  std::erase_if(peer.offered, is_listed);
  any_owed_ = true;
  return std::nullopt;
}

}  // namespace tallymesh::verdict
