#include "verdict/ledger.h"

#include <algorithm>

namespace tallymesh::verdict {
namespace {

// The spent epochs. They are written every few seconds, so a disk that has filled up is found before a verdict needs
// it.
constexpr std::string_view kPulseKey = "pulse";
constexpr Epoch kPulsePeriod = 4;

}  // namespace

size_t Ledger::load(const std::map<std::string, std::string>& stored) {
  size_t damaged = 0;
  for (const auto& [key, value] : stored) {
    if (key == kPulseKey) continue;
    pb::Record message;
    auto record = wire::parse(message, as_bytes(value)) ? Record::read(message) : std::nullopt;
    if (record && record->key() == key && record->is_authentic(self_.operator_key)) {
      records_.emplace(key, std::move(*record));
    } else {
      ++damaged;
      listener_.store(++last_ticket_, key, "");
    }
  }
  if (const auto pulse = stored.find(std::string(kPulseKey)); pulse != stored.end()) {
    spent_ = SpentEpochs::decode(pulse->second);
  }
  excluded_ = ExcludedSet(records_, f());
  return damaged;
}

std::optional<Reject> Ledger::submit(const pb::Record& message, RouterId from) {
  auto record = Record::read(message);
  if (!record) return Reject::kMalformed;
  if (record->epoch > clock_.epoch() + limits::kRecordHorizon && record->kind != Record::Kind::kPardon) {
    if (!record->is_accusation()) return Reject::kOutOfWindow;
    record->epoch = next_epoch();  // nobody signs an accusation's epoch, and the lowest wins
    record->message.set_epoch(record->epoch);
    from = self_.id();  // so that the sender, which may hold the later epoch, is told too
  }
  if (!changes_anything(*record)) return Reject::kRepeated;
  if (!record->is_authentic(self_.operator_key)) return Reject::kBadSignature;
  pending_.push_back({++last_ticket_, std::move(*record), from});
  listener_.store(last_ticket_, pending_.back().record.key(), pending_.back().record.message.SerializeAsString());
  return std::nullopt;
}

// A record is refused only if it could change no epoch that is still open. So the order of arrival never matters,
// and the ledger holds little more than one record for each link of each attacker.
bool Ledger::changes_anything(const Record& record) const {
  if (const Record* same = find(record.key())) return record.epoch < same->epoch && same->epoch > oldest_open();
  const Record::Party& first = record.parties.front();
  const Record::Party& last = record.parties.back();
  if (closed_.is_dead_key(first.id, first.generation)) return false;
  if (record.is_accusation()) return !closed_.is_dead_key(last.id, last.generation);
  if (record.kind != Record::Kind::kLinkVerdict) return true;
  return !is_outranked(record);
}

// By any higher version, not only the latest: else every new version would let all the pruned ones be replayed.
bool Ledger::is_outranked(const Record& verdict) const {
  const std::string register_key = verdict.register_key();
  const Epoch first_open = std::max(verdict.epoch, oldest_open());
  for (auto at = records_.upper_bound(verdict.key()); at != records_.end(); ++at) {
    if (!at->first.starts_with(register_key)) break;
    if (at->second.epoch <= first_open) return true;
  }
  return false;
}

const Record* Ledger::find(const std::string& key) const {
  for (auto pending = pending_.rbegin(); pending != pending_.rend(); ++pending) {
    if (pending->record.key() == key) return &pending->record;
  }
  const auto record = records_.find(key);
  return record == records_.end() ? nullptr : &record->second;
}

bool Ledger::holds(const std::string& key, Epoch epoch) const {
  const Record* same = find(key);
  return same && same->epoch <= epoch;
}

const Record* Ledger::latest_link_verdict(const std::string& register_key) const {
  const Record* latest = nullptr;
  for (auto at = records_.lower_bound(register_key); at != records_.end() && at->first.starts_with(register_key);
       ++at) {
    latest = &at->second;
  }
  for (const Pending& pending : pending_) {
    const Record& record = pending.record;
    if (record.key().starts_with(register_key) && (!latest || record.version > latest->version)) latest = &record;
  }
  return latest;
}

void Ledger::on_stored(uint64_t ticket) {
  stored_ticket_ = std::max(stored_ticket_, ticket);
  while (!pending_.empty() && pending_.front().ticket <= ticket) {
    Pending durable = std::move(pending_.front());
    pending_.pop_front();
    admit(std::move(durable));
  }
}

void Ledger::admit(Pending pending) {
  const std::string key = pending.record.key();
  pending.record.is_antedated = pending.record.kind == Record::Kind::kLinkVerdict && records_.contains(key);
  const Record& record = records_[key] = std::move(pending.record);
  epochs_.on_record(record, clock_.epoch());
  changes_at_ = 0;
  if (record.is_antedated) return listener_.on_durable(record, pending.from, excluded_);  // it excludes nothing new
  const ExcludedSet before = std::exchange(excluded_, ExcludedSet(records_, f()));
  listener_.on_durable(record, pending.from, before);
}

void Ledger::poll() {
  auto due = epochs_.poll(clock_.epoch());
  if (!due) return;
  const bool went_back = due->epoch < std::exchange(last_due_, due->epoch);
  if (due->epoch >= changes_at_ || went_back) recompute(due->epoch);
  for (const Pending& pending : pending_) {
    if (pending.record.epoch <= due->epoch) due->late.push_back(pending.record.gist());
  }
  const bool is_fresh = due->may_seal && !spent_.contains(due->epoch);
  if (is_fresh) spent_.add(due->epoch);
  if (is_fresh && is_beyond_doubt(due->epoch, std::move(due->late))) {
    ++counters_.epochs_sealed;
    listener_.on_sealed(due->epoch, due_digest_);
  } else {
    ++counters_.epochs_skipped;
  }
  is_pulse_owed_ |= due->epoch % kPulsePeriod == number(self_.id()) % kPulsePeriod;
  if (is_pulse_owed_ && is_stored(last_ticket_)) {
    is_pulse_owed_ = false;
    listener_.store(++last_ticket_, std::string(kPulseKey), spent_.encode(due->epoch, kPulsePeriod));
  }
}

void Ledger::recompute(Epoch due) {
  prune();
  closed_ = ExcludedSet(records_, f(), due - 1);
  due_digest_ = ExcludedSet(records_, f(), due).digest();
  changes_at_ = UINT32_MAX;
  for (const auto& [key, record] : records_) {
    if (record.epoch >= due) changes_at_ = std::min(changes_at_, record.epoch);
  }
}

// A router can sign late verdicts on its own links at will, and must not be able to stop all sealing that way. So
// they do not spoil an epoch whose set is the same whatever their registers say. Two routers that both seal it still
// agree: each register is either the same at both, or makes no difference to one of them.
bool Ledger::is_beyond_doubt(Epoch epoch, std::vector<Record> late) const {
  if (late.empty()) return true;
  if (std::ranges::count(late, Record::Kind::kLinkVerdict, &Record::kind) != std::ssize(late)) return false;
  return std::ranges::all_of(std::array{1U, 2U}, [&](uint32_t lossy_or_clean) {
    for (Record& record : late) record.version = lossy_or_clean;
    return ExcludedSet(records_, f(), epoch, late).digest() == due_digest_;
  });
}

// Only link verdicts that a later version has replaced for good. Evidence is never erased, not even after a pardon.
void Ledger::prune() {
  for (auto at = records_.begin(); at != records_.end();) {
    const auto next = std::next(at);
    const bool replaced = at->second.kind == Record::Kind::kLinkVerdict && next != records_.end() &&
                          next->first.starts_with(at->second.register_key()) && next->second.epoch <= oldest_open();
    if (replaced) {
      listener_.store(++last_ticket_, at->first, "");
      records_.erase(at);
    }
    at = next;
  }
}

std::optional<pb::Evidence> Ledger::evidence(std::string_view id) const {
  Exclusion exclusion;
  if (const auto in_force = excluded_.all().find(std::string(id)); in_force != excluded_.all().end()) {
    exclusion = in_force->second;
  } else {
    for (const auto& [key, record] : records_) {
      if (!record.is_accusation() || record.id() != id) continue;
      exclusion = {record.parties.size() == 1 ? Verdict::kConvicted : Verdict::kAccused, record.parties, 0, "", {key}};
    }
  }
  if (exclusion.verdict == Verdict::kLossy) return std::nullopt;
  pb::Evidence evidence;
  evidence.set_format(1);
  evidence.set_verdict(std::string(name_of(exclusion.verdict)));
  for (const Record::Party& router : exclusion.routers) evidence.add_routers(router.name);
  for (const std::string& key : exclusion.grounds) *evidence.add_accusations() = records_.at(key).message.accusation();
  return evidence;
}

}  // namespace tallymesh::verdict
