#include "verdict/ledger_sync.h"

#include <algorithm>

namespace tallymesh::verdict {
namespace {

constexpr size_t kMostPutOff = 256;

uint64_t summary(const std::string& key, const Record& record) {
  return load<uint64_t>(crypto::sha256(as_bytes(key + "@" + std::to_string(record.epoch))).data());
}

void abridge(const Record& record, pb::Control& message) {
  message.set_abridged(record.key());
  pb::Record& abridged = *message.mutable_record();
  abridged.set_epoch(record.epoch);
  if (abridged.has_accusation()) abridged.mutable_accusation()->clear_certificates();
  if (abridged.has_lossy()) abridged.mutable_lossy()->clear_certificate();
}

}  // namespace

void LedgerSync::open(RouterId neighbor, pb::Inventory& inventory) {
  busy_.erase(neighbor);
  for (const auto& [key, record] : ledger_.records()) inventory.add_records(summary(key, record));
}

void LedgerSync::on_inventory(RouterId from, const pb::Inventory& inventory) {
  std::vector<uint64_t> theirs(inventory.records().begin(), inventory.records().end());
  std::ranges::sort(theirs);
  Peer& peer = busy_[from];
  for (const auto& [key, record] : ledger_.records()) {
    if (std::ranges::binary_search(theirs, summary(key, record))) continue;
    peer.owed[key] = Form::kWhole;
    offer_again_if_early(record);
  }
  peer.owes_end_mark = true;
}

void LedgerSync::on_ledger_sent(RouterId from) { busy_[from].level_at = ledger_.last_ticket(); }

void LedgerSync::on_record(RouterId from, const pb::Control& message) {
  if (ledger_.holds(message.abridged(), message.record().epoch())) return counters_.count(Reject::kRepeated);
  if (const auto record = message.abridged().empty() ? message.record() : complete(message.record())) {
    if (put_off(from, *record)) return counters_.count(Reject::kOutOfWindow);
    if (const auto refusal = ledger_.submit(*record, from)) counters_.count(*refusal);
    return;
  }
  request(from, message.abridged());
}

void LedgerSync::request(RouterId neighbor, const std::string& key) {
  pb::Control message;
  message.set_record_request(key);
  links_.send(neighbor, message);
}

void LedgerSync::distrust(RouterId neighbor) {
  distrusted_.try_emplace(neighbor, Distrust{clock_.now() + limits::kOccasionWindow});
}

bool LedgerSync::put_off(RouterId from, const pb::Record& message) {
  const auto distrust = distrusted_.find(from);
  if (distrust == distrusted_.end() || !message.has_lossy()) return false;
  const auto record = Record::read(message);
  if (!record || record->epoch >= clock_.epoch() + limits::kDelta) return false;
  if (distrust->second.put_off.size() < kMostPutOff) distrust->second.put_off.insert(record->key());
  return true;
}

void LedgerSync::end_distrust() {
  std::erase_if(distrusted_, [&](const auto& entry) {
    if (entry.second.until > clock_.now()) return false;
    for (const std::string& key : entry.second.put_off) request(entry.first, key);
    return true;
  });
}

std::optional<pb::Record> LedgerSync::complete(pb::Record record) const {
  const auto attach = [&](uint32_t signer, uint32_t generation, pb::Signed& place) {
    const wire::Certificate* certificate = certificate_of_(wire::router_id(signer));
    if (certificate && certificate->generation == generation) place = certificate->envelope;
    return !place.body().empty();
  };
  if (record.has_lossy()) {
    const auto verdict = wire::peek<pb::LinkVerdict>(record.lossy().verdict());
    if (!verdict || !attach(verdict->author(), verdict->generation(), *record.mutable_lossy()->mutable_certificate())) {
      return std::nullopt;
    }
  }
  for (int index = 0; index < std::min(record.accusation().statements_size(), 2); ++index) {
    const auto says = wire::peek<pb::Statement>(record.accusation().statements(index));
    if (!says || !attach(says->signer(), says->generation(), *record.mutable_accusation()->add_certificates())) {
      return std::nullopt;
    }
  }
  return Record::read(record) ? std::optional(std::move(record)) : std::nullopt;
}

void LedgerSync::on_record_request(RouterId from, const std::string& key) {
  if (ledger_.records().contains(key)) busy_[from].owed[key] = Form::kWhole;
}

void LedgerSync::announce(const Record& record, RouterId except) {
  if (!record.is_antedated) return owe_to_all(record, except);
  antedated_[record.key()] = record.epoch;
}

// Only one version in each register matters to an epoch, so few have to go out in time for it.
void LedgerSync::announce_antedated() {
  while (!antedated_.empty() && antedatings_.has_room(clock_.now())) {
    const auto soonest = std::ranges::min_element(antedated_, {}, [](const auto& entry) { return entry.second; });
    const auto record = ledger_.records().find(antedated_.extract(soonest).key());
    if (record == ledger_.records().end() || ledger_.is_outranked(record->second)) continue;
    antedatings_.spend(1);
    owe_to_all(record->second, std::nullopt);
  }
}

void LedgerSync::owe_to_all(const Record& record, std::optional<RouterId> except) {
  for (const auto& link : links_.all()) {
    if (link->session() && link->neighbor() != except) {
      busy_[link->neighbor()].owed.try_emplace(record.key(), Form::kAbridged);
    }
  }
  offer_again_if_early(record);
}

// A record may be beyond a neighbour's horizon, as after the clocks were stepped back. It must come again in time.
void LedgerSync::offer_again_if_early(const Record& record) {
  constexpr Epoch kWellWithin = limits::kRecordHorizon / 2;
  if (record.epoch > clock_.epoch() + kWellWithin) repeats_.emplace(record.epoch - kWellWithin, record.key());
}

void LedgerSync::poll() {
  end_distrust();
  announce_antedated();
  while (!repeats_.empty() && repeats_.begin()->first <= clock_.epoch()) {
    const std::string key = repeats_.extract(repeats_.begin()).value().second;
    for (const auto& link : links_.all()) busy_[link->neighbor()].owed[key] = Form::kWhole;
  }
  for (auto peer = busy_.begin(); peer != busy_.end();) {
    link::Link* link = links_.find(peer->first);
    peer = link && link->session() && serve(*link, peer->second) ? std::next(peer) : busy_.erase(peer);
  }
}

// True if more remains to be done.
bool LedgerSync::serve(link::Link& link, Peer& peer) {
  while (!peer.owed.empty() && link.has_room()) {
    const auto owed = peer.owed.extract(peer.owed.begin());
    const auto record = ledger_.records().find(owed.key());
    if (record == ledger_.records().end()) continue;
    pb::Control message;
    *message.mutable_record() = record->second.message;
    // While the link is syncing, its end mark must not overtake a request for the whole record.
    if (owed.mapped() == Form::kAbridged && link.state() != link::State::kSyncing) abridge(record->second, message);
    links_.send(link.neighbor(), message);
  }
  if (peer.owed.empty() && peer.owes_end_mark) {
    pb::Control message;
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
