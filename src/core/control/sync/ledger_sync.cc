#include "control/sync/ledger_sync.h"

#include <fmt/format.h>

#include <algorithm>

#include "control/ledger/branches.h"

namespace tallymesh::verdict {
namespace {

constexpr int kMostListed = 120'000;  // in an inventory, which leaves room for thousands of advertisements
static_assert(kMostListed * sizeof(uint64_t) + (64 << 10) < limits::kLargestMessage);
constexpr size_t kMostAwaited = 4096;  // of an inventory with more, none is remembered

Epoch next_due(const Clock& clock) { return Epochs::due_at(clock.epoch()) + 1; }

}  // namespace

uint64_t LedgerSync::hash_of(const Record& record, uint64_t salt) {
  return load<uint64_t>(crypto::sha256(as_bytes(fmt::format("{}@{}@{}", record.key, record.epoch, salt))).data());
}

void LedgerSync::open(RouterId neighbor, pb::Inventory& inventory) {
  peers_[neighbor] = {};
  list_records(inventory);
  if (!links_.caught_up()) inventory.set_is_starting(true);
}

void LedgerSync::list_records(pb::Inventory& list) const {
  list.set_salt(clock_.now().uptime().count());
  // What is left out may be sent again for nothing, but with an inventory that is too large no link would come up.
  const bool has_room = ledger_.records().size() <= kMostListed;
  for (const auto& [key, record] : ledger_.records()) {
    if (has_room || (list.records_size() < kMostListed && !ledger_.is_moot(record)))
      list.add_records(hash_of(record, list.salt()));
  }
}

bool LedgerSync::on_inventory(RouterId from, const pb::Inventory& inventory) {
  Peer& peer = peers_[from];
  if (std::exchange(peer.has_sent_inventory, true)) {
    counters_.count(Reject::kUnexpected);
    return false;
  }
  std::vector<uint64_t> theirs(inventory.records().begin(), inventory.records().end());
  std::ranges::sort(theirs);
  peer.salt = inventory.salt();
  if (inventory.is_starting()) peer.turn = Turn::kMayAsk;
  if (theirs.size() <= kMostAwaited) peer.awaited.insert(theirs.begin(), theirs.end());
  for (const auto& [key, record] : ledger_.records()) {
    if (const uint64_t hash = hash_of(record, peer.salt); std::ranges::binary_search(theirs, hash)) {
      if (peer.awaited.erase(hash) > 0) peer.owed.erase(key);
      continue;
    }
    // It would be refused, and so sent again in every session. If a pardon revives it, announce() offers it.
    if (ledger_.is_moot(record)) continue;
    peer.owed[key] = Form::kWhole;
    offer_again_if_early(record);
  }
  return any_owed_ = peer.owes_end_mark = true;
}

// A neighbour that says again that it cannot vouch may have been paused, and then needs a fresh word.
void LedgerSync::on_ledger_sent(RouterId from, pb::Control::Standing standing) {
  Peer& peer = peers_[from];
  const bool is_first = !std::exchange(peer.word, standing);
  if (standing != pb::Control::VOUCHES && peer.standing == pb::Control::VOUCHES) peer.standing = standing;
  if (standing != pb::Control::VOUCHES && standing_ == pb::Control::VOUCHES && !is_first) tell_standing(from, peer);
  if (standing == pb::Control::VOUCHES && peer.turn == Turn::kMayAsk) peer.turn = Turn::kGoesAhead;
  peer.level_at = ledger_.last_ticket();
  any_owed_ = true;
}

void LedgerSync::on_step() {
  judges_from_ = clock_.now() + limits::kDelta * 1s;
  for (const auto& [epoch, key] : std::exchange(resends_, {}))
    resends_.emplace(std::min(epoch, clock_.epoch() + 2), key);
  for (auto& [neighbor, peer] : peers_) peer.owes_spent = any_owed_ = true;
  for (const auto& [key, record] : ledger_.records()) offer_again_if_early(record);
}

Rejection LedgerSync::on_spent(const pb::Spent& spent) {
  if (spent.bounds_size() > 2 * static_cast<int>(SpentEpochs::kMostRanges)) return counters_.reject(Reject::kMalformed);
  for (int i = 0; i + 1 < spent.bounds_size(); i += 2) {
    if (!ledger_.spent().learn(std::max(spent.bounds(i), next_due(clock_)), spent.bounds(i + 1))) continue;
    for (auto& [neighbor, peer] : peers_) peer.owes_spent = any_owed_ = true;
  }
  return std::nullopt;
}

Rejection LedgerSync::on_record(RouterId from, pb::Control& message) {
  pb::Record& whole = *message.mutable_record();
  if (whole.has_piece()) return on_piece(from, whole);
  if (whole.has_finding()) peers_[from].pieces.join(whole);
  const bool is_bare = whole.has_declared() && whole.declared().certificates().empty();
  const std::string key = is_bare ? declaration_key(whole.declared().declaration()) : message.abridged();
  if (ledger_.holds(key, is_bare ? UINT32_MAX : whole.epoch())) {
    note_holder(from, key, is_bare ? std::nullopt : std::optional(whole.epoch()));
    return counters_.reject(Reject::kRepeated);
  }
  if (!key.empty() && whole.kind_case() == pb::Record::KIND_NOT_SET)
    return on_offer(from, key, {clock_.now(), whole.epoch()});
  auto record = key.empty() || ledger_.complete(whole) ? ledger_.read(whole) : std::nullopt;
  if (!record && key.empty()) return counters_.reject(Reject::kMalformed);
  if (!record) {
    request(from, key);
    return std::nullopt;
  }
  if (put_off(from, *record)) return counters_.reject(Reject::kOutOfWindow);
  // What is only just in time here is late further on. Our own disk's time is not held against the author.
  const bool is_late = record->epoch <= clock_.epoch() + 1 && can_judge(record->author());
  const std::string stored_key = record->key;
  const Epoch epoch = record->epoch;
  const bool blames = record->blames();
  record->taken = Date::read(message.began()).value_or(Date());
  const Rejection refusal = ledger_.submit(std::move(*record), from);
  if (refusal == Reject::kRepeated && blames) return decline(from, stored_key);
  if (!refusal && ledger_.holds(stored_key, epoch)) peers_[from].has[stored_key] = epoch;
  if (!refusal && is_late) late_.insert(stored_key);
  if (!refusal && !peers_[from].word) fetched_.insert(stored_key);
  // One that is upheld may follow only by the f of the certificates that were left out.
  if (refusal == Reject::kBadSignature && whole.has_finding() && !key.empty()) request(from, key);
  return counters_.reject(refusal);
}

Rejection LedgerSync::decline(RouterId from, const std::string& key) {
  if (auto& declined = peers_[from].declined; declined.size() < kMostAwaited) declined.insert(key);
  return counters_.reject(Reject::kRepeated);
}

// It leaves the message an accusation, so that the router treats its refusal like that of any other record.
Rejection LedgerSync::on_piece(RouterId from, pb::Record& message) {
  pb::Accusation piece = std::move(*message.mutable_piece());
  *message.mutable_accusation() = std::move(piece);
  const auto ground = ledger_.read(message);
  if (ground && !ledger_.is_true(*ground)) return counters_.reject(Reject::kBadSignature);
  if (!ground || !peers_[from].pieces.add(ground->message->accusation())) return counters_.reject(Reject::kMalformed);
  return std::nullopt;
}

// In a dense mesh half of the neighbours have a record before our disk does, and need not be told. Their word can keep
// it only from themselves. A declaration has no epoch but its own; of blame they must still hear an earlier one.
void LedgerSync::note_holder(RouterId neighbor, const std::string& key, std::optional<Epoch> epoch) {
  const auto stored = ledger_.records().find(key);
  if (stored == ledger_.records().end()) {
    peers_[neighbor].has[key] = epoch.value_or(0);
  } else if (epoch ? *epoch <= stored->second.epoch : links_.overload().has(link::kStorm)) {
    auto& owed = peers_[neighbor].owed;  // it has waited to be sent
    if (const auto one = owed.find(key); one != owed.end() && one->second != Form::kWhole) owed.erase(one);
  }
}

void LedgerSync::request(RouterId neighbor, const std::string& key) {
  pb::Control message;
  message.set_record_request(key.substr(0, kLongestKey));
  links_.send(neighbor, message);
}

Rejection LedgerSync::on_record_request(RouterId from, const std::string& key) {
  const auto record = ledger_.records().find(key);
  if (record == ledger_.records().end()) return std::nullopt;
  Peer& peer = peers_[from];
  if (peer.offered.erase(key) > 0) {
    peer.owed[key] = std::max(peer.owed[key], Form::kAbridged);
    any_owed_ = true;
    return std::nullopt;
  }
  if (peer.requested.size() > ledger_.records().size()) peer.requested.clear();
  Instant& not_before = peer.requested[hash_of(record->second)];
  if (clock_.now() < not_before) return counters_.reject(Reject::kUnexpected);
  not_before = clock_.now() + limits::kDistrustTime / 2;  // it may put the record off again
  peer.owed[key] = Form::kWhole;
  any_owed_ = true;
  return std::nullopt;
}

// A neighbour's declarations come directly, except when it returns. What waited in our socket during a pause is late by
// our own fault.
bool LedgerSync::can_judge(RouterId author) const {
  const link::Neighbor* link = links_.find(author);
  return link && link->has_session() && clock_.now() >= link->opened() + limits::kDelta * 1s &&
         clock_.now() >= judges_from_ && !links_.overload().has(link::kPaused);
}

LedgerSync::Fault LedgerSync::fault_shown_by(const Record& record) {
  const bool was_late = late_.erase(record.key) > 0;
  if (!can_judge(record.author()) || ledger_.excluded().voids(record)) return Fault::kNone;
  if (!record.complains_of.empty()) return Fault::kNone;  // those may be dated back
  Conduct& conduct = conduct_[record.author()];
  if (has_had_no_rest(record, ledger_.records())) {
    if (!conduct.distrusted_until) conduct.distrusted_until = clock_.now() + limits::kDistrustTime;
    return Fault::kTooOften;
  }
  // Any relay can use up its budget, with versions that it has kept. Only what it hands in itself is its doing.
  const bool is_held = !backlogs_[source_of(record)].held.empty() && !conduct.own_records.has_room(clock_.now());
  const bool is_lapse = (was_late || is_held) && std::exchange(conduct.last_lapse, clock_.epoch()) != clock_.epoch();
  if (!is_lapse || conduct.lapses.take(clock_.now())) return Fault::kNone;
  return is_held ? Fault::kTooOften : Fault::kLate;
}

bool LedgerSync::distrusts(RouterId neighbor) const {
  const auto conduct = conduct_.find(neighbor);
  return conduct != conduct_.end() && conduct->second.distrusted_until;
}

// A faulty author might as well not have sent it. From any other router it is taken, as that one may seal with it.
bool LedgerSync::put_off(RouterId from, const Record& record) {
  if (record.slot.empty() || record.author() != from || !distrusts(from)) return false;
  if (auto& keys = conduct_[from].put_off; keys.size() < 8 * limits::kSlots) keys.insert(record.key);
  links_.find(from)->on_waste();
  return true;
}

void LedgerSync::announce(const Record& record, RouterId from, bool is_new_blame) {
  std::erase_if(unannounced_, [&](const std::string& key) { return !ledger_.records().contains(key); });
  unannounced_.insert(record.key);
  std::set<RouterId> holders;
  for (auto& [neighbor, peer] : peers_) {
    if (const auto has = peer.has.extract(record.key); has && has.mapped() <= record.epoch) holders.insert(neighbor);
    // A router that returns must not send what it has missed back to all those that told it of that.
    if (!peer.awaited.empty() && peer.awaited.erase(hash_of(record, peer.salt)) > 0) holders.insert(neighbor);
  }
  has_new_blame_ |= is_new_blame;
  const Source source = source_of(record);
  Backlog& backlog = backlogs_[source];
  if (backlog.held.empty()) backlog.since = clock_.now();
  const bool may_go = take_relay(record, from, backlog) || is_new_blame;
  may_go ? owe_to_all(record, holders) : void(backlog.held.insert(record.key));
  if (link::Neighbor* link = links_.find(from); link && !may_go && from == record.author()) link->on_waste();
  if (record.kind == Record::Kind::kPardon) offer_blame_again();
}

// What a session begins with was signed over any length of time, so it says nothing of its source's pace.
bool LedgerSync::take_relay(const Record& record, RouterId from, Backlog& backlog) {
  const Instant now = clock_.now();
  const bool was_fetched = fetched_.erase(record.key) > 0;
  if (record.slot_number >= kFirstLinkSlot) {
    const TokenBucket fresh(1.0 / limits::kSlotRest, limits::kBranches + 1);
    if (backlog.link_slots.try_emplace(record.slot_number, fresh).first->second.take(now)) return true;
  }
  if (was_fetched && backlog.fetched.take(now)) return true;
  if (from == record.author()) conduct_[from].own_records.take(now);
  return source_of(record).empty() || backlog.relays.take(now);
}

// A pardon reaches a neighbour ahead of what is offered after it. A higher f comes by the map, and may be any later.
void LedgerSync::on_new_f() {
  offer_blame_again();
  for (auto& [neighbor, peer] : peers_) {
    for (const std::string& key : std::exchange(peer.declined, {})) {
      if (!ledger_.holds(key, UINT32_MAX)) request(neighbor, key);
    }
  }
}

void LedgerSync::offer_blame_again() {
  for (const auto& [key, other] : ledger_.records()) {
    if (other.blames() && !ledger_.excluded().voids(other)) resends_.emplace(clock_.epoch() + 2, key);
  }
}

// Routers beyond would seal without what is held back here, so it stays only if no seal depends on it. Otherwise it all
// goes on after a moment: to routers that have it already, or that then run out of relays and complain too.
void LedgerSync::release(const Source& source, Backlog& backlog) {
  const Records& records = ledger_.records();
  std::erase_if(backlog.held, [&](const std::string& key) {
    const auto held = records.find(key);
    if (held == records.end()) return true;
    return held->second.slot.empty() ? ledger_.is_moot(held->second) : ledger_.is_outranked(held->second);
  });
  const bool has_relay = backlog.relays.has_room(clock_.now());
  if (backlog.held.empty() && has_relay) return;
  // Also with nothing to hold: the router that has some may not be among those whose turn it is to complain.
  if (clock_.now() - std::exchange(backlog.spent_at, clock_.now()) > limits::kSlotRest * 1s)
    backlog.overflow_reports = 0;
  const bool may_hold = ledger_.may_hold_back(source, backlog.overflow_reports * kChorePeriod / 1s);
  backlog.overflow_reports = may_hold ? 0 : backlog.overflow_reports + 1;
  if (backlog.held.empty()) return;
  if (!may_hold && clock_.now() >= backlog.since + ledger_.wait_for_complaints()) {
    for (const std::string& key : std::exchange(backlog.held, {})) owe_to_all(records.at(key));
  } else if (backlog.relays.take(clock_.now())) {
    // The latest first, or a source's made-up past would keep its present verdicts waiting at every hop.
    const auto first = std::ranges::max_element(backlog.held, {}, [&](auto& key) { return records.at(key).epoch; });
    owe_to_all(records.at(backlog.held.extract(first).value()));
  }
}

void LedgerSync::owe_to_all(const Record& record, const std::set<RouterId>& except) {
  for (auto& [neighbor, peer] : peers_) {
    if (!except.contains(neighbor)) peer.owed.try_emplace(record.key, form_for(neighbor, record));
  }
  any_owed_ = true;
  offer_again_if_early(record);
}

// A record may be beyond a neighbour's horizon, as after the clocks were stepped back. It must come again in time.
void LedgerSync::offer_again_if_early(const Record& record) {
  if (may_count_early(record)) return;  // no horizon keeps it out
  const Epoch well_within = limits::kRecordHorizon / 2;
  if (record.epoch > clock_.epoch() + limits::kRecordHorizon - limits::kDelta) {
    resends_.emplace(record.epoch - well_within, record.key);
  }
}

void LedgerSync::poll() {
  has_new_blame_ = false;
  take_up_offers();
  if (chores_.due(clock_.now())) {
    for (auto& [source, backlog] : backlogs_) release(source, backlog);
    for (auto& [neighbor, conduct] : conduct_) {
      if (conduct.distrusted_until.value_or(Instant::max()) > clock_.now()) continue;
      conduct.distrusted_until.reset();
      for (const std::string& key : std::exchange(conduct.put_off, {})) request(neighbor, key);
    }
  }
  while (!resends_.empty() && resends_.begin()->first <= clock_.epoch()) {
    const auto record = ledger_.records().find(resends_.extract(resends_.begin()).value().second);
    if (record != ledger_.records().end()) owe_to_all(record->second);
  }
  if (!std::exchange(any_owed_, false)) return;
  std::erase_if(peers_,
                [&](const auto& peer) { return !links_.find(peer.first) || !links_.find(peer.first)->has_session(); });
  for (auto& [neighbor, peer] : peers_) serve(*links_.find(neighbor), peer);
  abridged_.clear();
}

const LedgerSync::Abridged& LedgerSync::abridge(const Record& record) {
  const auto [entry, is_new] = abridged_.try_emplace(record.key);
  Abridged& abridged = entry->second;
  if (!is_new) return abridged;
  *abridged.message.mutable_record() = record.message;
  set_certificates(*abridged.message.mutable_record(), [](RouterId) { return nullptr; });
  if (record.slot.empty()) abridged.message.set_abridged(record.key);
  abridged.hash = hash_of(record);
  return abridged;
}

void LedgerSync::tell_spent(RouterId neighbor, Peer& peer) {
  pb::Control message;
  for (const auto& [from, to] : ledger_.spent().ahead(next_due(clock_))) {
    for (const uint64_t bound : {from, to}) message.mutable_spent()->add_bounds(static_cast<Epoch>(bound));
  }
  peer.owes_spent = message.has_spent() && !links_.send(neighbor, message);
}

void LedgerSync::set_standing(pb::Control::Standing standing) {
  if (std::exchange(standing_, standing) == standing) return;
  for (auto& [neighbor, peer] : peers_) tell_standing(neighbor, peer);
}

pb::Control::Standing LedgerSync::standing_of(RouterId neighbor) const {
  const auto peer = peers_.find(neighbor);
  return peer == peers_.end() ? pb::Control::NO_HISTORY : peer->second.standing;
}

void LedgerSync::ask_for_fresh_words() {
  for (auto& [neighbor, peer] : peers_) {
    if (peer.word != pb::Control::VOUCHES) continue;
    peer.word = pb::Control::OWN_HISTORY;
    if (peer.standing == pb::Control::VOUCHES) peer.standing = pb::Control::OWN_HISTORY;
    tell_standing(neighbor, peer);
  }
}

void LedgerSync::tell_standing(RouterId neighbor, Peer& peer) {
  if (!peer.has_sent_inventory) return;
  if (standing_ == pb::Control::VOUCHES && peer.word != pb::Control::VOUCHES) owe_what_was_offered(neighbor);
  peer.owes_end_mark = any_owed_ = true;
}

void LedgerSync::serve(link::Neighbor& link, Peer& peer) {
  if (peer.owes_spent) tell_spent(link.neighbor(), peer);
  if (peer.owes_list) tell_list(link.neighbor(), peer);
  hold_back_if_large(link.neighbor(), peer);
  // Pardons first, or dead keys would count as witnesses, and void verdicts keep sound ones out. Only the inventory
  // shows which pardons are owed.
  while (peer.has_sent_inventory && peer.turn != Turn::kWaiting && peer.is_owed_records() && link.has_room()) {
    if (peer.pieces.has_next()) {
      links_.send(link.neighbor(), peer.pieces.next());
      continue;
    }
    const auto [first, end] = pardons_among(peer.owed);
    const auto owed = peer.owed.extract(first == end ? peer.owed.begin() : first);
    const auto record = ledger_.records().find(owed.key());
    if (record == ledger_.records().end()) continue;
    // The end mark that a neighbour waits for, the first or one that vouches, must not overtake its request for the
    // whole record. An offer is made good before that mark.
    const Form form = link.state() == link::State::kSyncing ? Form::kWhole : owed.mapped();
    const bool awaits_our_word = peer.word && peer.word != pb::Control::VOUCHES;
    if (form != Form::kWhole) peer.requested.erase(abridge(record->second).hash);
    if (form == Form::kOffer) {
      send_offer(link.neighbor(), record->second);
    } else if (form == Form::kAbridged && !awaits_our_word) {
      links_.send(link.neighbor(), abridge(record->second).message);
    } else {
      const auto renewed = renew_ ? renew_(record->second) : std::nullopt;
      const pb::Record& stored = record->second.message;
      pb::Control message = peer.pieces.begin(renewed ? *renewed : stored);
      if (record->second.kills_keys()) *message.mutable_began() = record->second.date().moment();
      links_.send(link.neighbor(), message);
    }
    if (unannounced_.erase(owed.key())) on_announced_(record->second.id());
  }
  if (!peer.is_owed_records() && !peer.owes_spent && peer.owes_end_mark && !owes_more_(link.neighbor())) {
    pb::Control message;
    message.set_ledger_sent(standing_);
    peer.owes_end_mark = !links_.send(link.neighbor(), message);
  }
  if (peer.level_at && ledger_.is_stored(*peer.level_at)) {
    peer.level_at.reset();
    peer.standing = peer.word.value_or(pb::Control::NO_HISTORY);
    link.on_synced();
    if (first_fetch_ && first_fetch_->from == link.neighbor()) first_fetch_->until = clock_.now();
  }
  any_owed_ |= peer.is_owed_records() || peer.owes_spent || peer.owes_list || peer.owes_end_mark || peer.level_at;
}

}  // namespace tallymesh::verdict
