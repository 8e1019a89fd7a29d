#include "verdict/ledger_sync.h"

#include <absl/container/flat_hash_set.h>

namespace tallymesh::verdict {
namespace {

uint64_t summary(const std::string& key, const Record& record) {
  return load<uint64_t>(crypto::sha256(as_bytes(key + "@" + std::to_string(record.epoch))).data());
}

}  // namespace

void LedgerSync::open(RouterId neighbor, pb::Inventory& inventory) {
  busy_.erase(neighbor);
  for (const auto& [key, record] : ledger_.records()) inventory.add_records(summary(key, record));
}

void LedgerSync::on_inventory(RouterId from, const pb::Inventory& inventory) {
  const absl::flat_hash_set<uint64_t> theirs(inventory.records().begin(), inventory.records().end());
  Peer& peer = busy_[from];
  for (const auto& [key, record] : ledger_.records()) {
    if (!theirs.contains(summary(key, record))) peer.owed.insert(key);
  }
  peer.owes_end_mark = true;
}

void LedgerSync::on_ledger_sent(RouterId from) { busy_[from].level_at = ledger_.last_ticket(); }

void LedgerSync::announce(const Record& record, RouterId except) {
  for (const auto& link : links_.all()) {
    if (link->session() && link->neighbor() != except) busy_[link->neighbor()].owed.insert(record.key());
  }
  // A record at the edge of the horizon may be just beyond a neighbour's, so it is offered again when it is not.
  constexpr Epoch kWellWithin = limits::kRecordHorizon / 2;
  if (record.epoch > clock_.epoch() + kWellWithin) repeats_.emplace(record.epoch - kWellWithin, record.key());
}

void LedgerSync::poll() {
  while (!repeats_.empty() && repeats_.begin()->first <= clock_.epoch()) {
    const std::string key = repeats_.extract(repeats_.begin()).value().second;
    for (const auto& link : links_.all()) busy_[link->neighbor()].owed.insert(key);
  }
  for (auto peer = busy_.begin(); peer != busy_.end();) {
    link::Link* link = links_.find(peer->first);
    peer = link && link->session() && serve(*link, peer->second) ? std::next(peer) : busy_.erase(peer);
  }
}

// True if more remains to be done.
bool LedgerSync::serve(link::Link& link, Peer& peer) {
  pb::Control message;
  while (!peer.owed.empty() && link.has_room()) {
    const auto record = ledger_.records().find(peer.owed.extract(peer.owed.begin()).value());
    if (record == ledger_.records().end()) continue;
    *message.mutable_record() = record->second.message;
    links_.send(link.neighbor(), message);
  }
  if (peer.owed.empty() && peer.owes_end_mark) {
    message.set_ledger_sent(true);
    peer.owes_end_mark = !links_.send(link.neighbor(), message);
  }
  if (peer.level_at && ledger_.is_stored(*peer.level_at)) {
    peer.level_at.reset();
    link.on_synced();
  }
  return !peer.owed.empty() || peer.owes_end_mark || peer.level_at;
}

}  // namespace tallymesh::verdict
