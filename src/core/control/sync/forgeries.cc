#include "control/sync/forgeries.h"

#include <fmt/format.h>

namespace tallymesh {
namespace {

using verdict::Ledger;
using verdict::Record;

const std::string kUncertifiedKeys = std::string(Ledger::kAsideKeys) + "uncertified/";

// Its entry is the certificate by which the router last went up from this f.
std::string key_of_rise_from(size_t f) { return fmt::format("{}raised-from/{}", Ledger::kAsideKeys, f); }

}  // namespace

std::vector<const pb::Signed*> operators_words_in(const pb::Record& record) {
  std::vector<const pb::Signed*> all;
  const auto add = [&](const auto& part) {
    for (const pb::Signed& certificate : part.certificates()) all.push_back(&certificate);
  };
  add(record.accusation());
  add(record.declared());
  std::ranges::for_each(record.finding().accusations(), add);
  if (record.has_pardon()) all.push_back(&record.pardon());
  return all;
}

bool rests_on_disowned(const pb::Record& record, const wire::OperatorKey& key) {
  const auto is_disowned = [&](const pb::Signed* one) { return key.disowned().contains(wire::signature_id(*one)); };
  return !key.disowned().empty() && std::ranges::any_of(operators_words_in(record), is_disowned);
}

bool recertify(pb::Record& evidence, const routing::Topology& topology,
               const std::function<bool(const pb::Signed&)>& is_good) {
  bool has_all = true;
  const auto mend = [&](pb::Accusation& accusation) {
    for (pb::Signed& envelope : *accusation.mutable_certificates()) {
      if (is_good(envelope)) continue;
      const auto old = wire::Certificate::read(envelope);
      const wire::Certificate* present = old ? topology.certificate(old->id) : nullptr;
      const bool fits = old && present && present->key == old->key && is_good(present->envelope);
      if (fits) envelope = present->envelope;
      has_all &= fits;
    }
  };
  if (evidence.has_accusation()) mend(*evidence.mutable_accusation());
  if (evidence.has_finding()) std::ranges::for_each(*evidence.mutable_finding()->mutable_accusations(), mend);
  return has_all;
}

// The first write marks the store, or the mark would prove it whole at the next start.
void Forgeries::write(const Entries& stored, const std::string& key, const std::string& value) {
  if (!rest_) {
    rest_.emplace(stored).emplace(Ledger::kTornKey, "1");
    ledger_.store_aside(Ledger::kTornKey, "1");
  }
  value.empty() ? void(rest_->erase(key)) : void(rest_->insert_or_assign(key, value));
  ledger_.store_aside(key, value);
}

// Each forgery goes after what rests on it, so a start that is cut short leaves the rest to the next.
std::optional<Forgeries::Entries> Forgeries::erase_from(const Entries& stored) {
  load_sources_of_f(stored);
  if (self_.operator_key.retired().empty()) return std::nullopt;
  for (const auto& [key, value] : stored) {
    pb::Record message;
    if (!wire::parse(message, as_bytes(value))) continue;
    if (key.starts_with(kUncertifiedKeys)) {
      aside_.emplace(key, std::move(message));
    } else if (rests_on_disowned(message, self_.operator_key)) {
      const auto record = Record::read(message);
      if (record && record->blames()) set_aside(stored, message);
      if (record && record->convicts_by_witnesses()) forget_forged_convict(stored, *record);
      if (record && record->kills_keys()) recall_convictions(stored, *record);
      write(stored, key, "");
    }
  }
  return std::exchange(rest_, std::nullopt);
}

// Goes back to the f from before a disowned one. One that operator.pub only lacks may be the operator's own.
void Forgeries::load_sources_of_f(const Entries& stored) {
  size_t followed = Ledger::f_in(stored);
  for (size_t f = 1; f < limits::kHighestF; ++f) {
    const auto rise = stored.find(key_of_rise_from(f));
    pb::Signed envelope;
    if (rise == stored.end() || !wire::parse(envelope, as_bytes(rise->second))) continue;
    if (!self_.operator_key.disowned().contains(wire::signature_id(envelope))) {
      sources_of_f_[f] = std::move(envelope);
      continue;
    }
    if (f < followed) write(stored, std::string(Ledger::kFollowedKey), std::to_string(followed = f));
    ledger_.store_aside(rise->first, "");
  }
}

void Forgeries::note_source_of_f(const wire::Certificate& certificate) {
  if (certificate.max_compromised <= ledger_.f()) return;
  sources_of_f_[ledger_.f()] = certificate.envelope;
  ledger_.store_aside(key_of_rise_from(ledger_.f()), certificate.envelope.SerializeAsString());
}

// A finding may hold the only copies of its accusations, and some may be true though it is not.
void Forgeries::set_aside(const Entries& stored, const pb::Record& evidence) {
  std::vector<pb::Record> parts{evidence};
  for (const pb::Accusation& ground : evidence.finding().accusations())
    *parts.emplace_back().mutable_accusation() = ground;
  for (pb::Record& part : parts) {
    part.clear_epoch();
    const std::string bytes = part.SerializeAsString();
    const std::string key = fmt::format("{}{:02x}", kUncertifiedKeys, fmt::join(crypto::sha256(as_bytes(bytes)), ""));
    if (aside_.emplace(key, std::move(part)).second) write(stored, key, bytes);
  }
}

// A key that the operator never certified has no lapse. The router's next true key will have the same generation.
void Forgeries::forget_forged_convict(const Entries& stored, const Record& finding) {
  const auto shows_true_key = [&](const pb::Signed* envelope) {
    const auto says = wire::peek<pb::Certificate>(*envelope);
    return says && says->id() == number(finding.parties[0].id) &&
           (!self_.operator_key.disowned().contains(wire::signature_id(*envelope)) ||
            self_.operator_key.has_signed(says->identity(), *pb::Identity::descriptor()));
  };
  if (std::ranges::none_of(operators_words_in(finding.message), shows_true_key))
    write(stored, ledger_.key_of_note(finding.parties[0]), "");
}

// The pardon has ended their notes. What is left of a note has it made again, even if the conviction has lapsed.
void Forgeries::recall_convictions(const Entries& stored, const Record& pardon) {
  const Record::Party& pardoned = pardon.parties[0];
  const std::string findings = fmt::format("finding/{}.", number(pardoned.id));
  for (auto at = stored.lower_bound(findings); at != stored.end() && at->first.starts_with(findings); ++at) {
    pb::Record message;
    const auto finding = wire::parse(message, as_bytes(at->second)) ? Record::read(message) : std::nullopt;
    if (!finding || !finding->convicts_by_witnesses() || finding->parties[0].generation >= pardoned.generation ||
        rests_on_disowned(message, self_.operator_key))
      continue;
    if (const std::string note = ledger_.key_of_note(finding->parties[0]); !stored.contains(note))
      write(stored, note, "?");
  }
}

// True if the ledger has it now, or has no use for it.
bool Forgeries::renew(pb::Record evidence) {
  const bool has_all = recertify(evidence, topology_, [&](const pb::Signed& envelope) {
    return !self_.operator_key.disowned().contains(wire::signature_id(envelope));
  });
  evidence.set_epoch(ledger_.next_epoch());
  return has_all && ledger_.submit(evidence, self_.id()).value_or(Reject::kRepeated) == Reject::kRepeated;
}

void Forgeries::renew_evidence() {
  if (aside_.empty() || ledger_.is_starting() || certificates_seen_ == topology_.certificates_seen()) return;
  certificates_seen_ = topology_.certificates_seen();
  std::erase_if(aside_, [&](const auto& one) {
    if (!renew(one.second)) return false;
    ledger_.store_aside(one.first, "");
    return true;
  });
}

}  // namespace tallymesh
