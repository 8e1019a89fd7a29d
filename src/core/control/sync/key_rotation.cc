#include "control/sync/key_rotation.h"

#include <fmt/format.h>

#include "base/codec.h"
#include "control/ledger/record_pieces.h"

namespace tallymesh {
namespace {

const std::string kOperatorKeyEntry = std::string(verdict::Ledger::kAsideKeys) + "operator";

using Halves = std::array<crypto::Digest, 2>;
static_assert(sizeof(Halves) == wire::kRetirementSize);

// A letter and 32 bytes for each line of operator.pub, or for each half of a retirement.
std::string stored_form_of(const wire::OperatorKey& key) {
  std::string bytes;
  const auto add = [&](char kind, const auto& values) {
    for (const auto& value : values) (bytes += kind) += as_text(value);
  };
  add('c', std::span(&key.current(), 1));
  add('r', key.retired());
  add('k', key.kept());
  add('d', key.disowned());
  for (const std::string& one : key.retirements()) add('s', load<Halves>(as_bytes(one).data()));
  return bytes;
}

// The stored key, if that has retired the given one.
wire::OperatorKey latest_key(const wire::OperatorKey& given, const std::map<std::string, std::string>& stored) {
  constexpr size_t kLine = 1 + sizeof(crypto::Digest);
  const auto entry = stored.find(kOperatorKeyEntry);
  if (entry == stored.end()) return given;
  std::map<uint8_t, std::vector<crypto::Digest>> lines;
  for (Bytes rest = as_bytes(entry->second); rest.size() >= kLine; rest = rest.subspan(kLine))
    lines[rest[0]].push_back(load<crypto::Digest>(&rest[1]));
  if (lines['c'].empty() || std::ranges::count(lines['r'], given.current()) == 0) return given;
  wire::Retirements retirements;
  for (size_t half = 0; half + 1 < lines['s'].size(); half += 2)
    retirements.insert(std::string(as_text(lines['s'][half])).append(as_text(lines['s'][half + 1])));
  return wire::OperatorKey(lines['c'][0], lines['r'], {lines['k'].begin(), lines['k'].end()})
      .disowning({lines['d'].begin(), lines['d'].end()})
      .with_retirements(std::move(retirements));
}

void add_signatures(const pb::Record& record, wire::SignatureIds& ids) {
  for (const pb::Signed* envelope : operators_words_in(record)) ids.insert(wire::signature_id(*envelope));
}

wire::OperatorKey keeping_held(const wire::OperatorKey& key, const verdict::Ledger& ledger) {
  wire::SignatureIds ids;
  for (const auto& [name, record] : ledger.records()) add_signatures(record.message, ids);
  return key.keeping(std::move(ids));
}

// The ids of the pardons, and of the blame, that this key alone would prove to nobody else. Blame that has ended
// counts too, for the sake of its evidence files.
std::set<std::string> left_out_by(const wire::OperatorKey& key, const verdict::Ledger& ledger) {
  std::set<std::string> ids;
  for (const auto& [name, record] : ledger.records()) {
    const bool is_pardon = record.kind == verdict::Record::Kind::kPardon;
    if (!is_pardon && !record.blames()) continue;
    const auto counts = [&](const pb::Signed* envelope) {
      return key.kept().contains(wire::signature_id(*envelope)) ||
             key.has_signed(*envelope, is_pardon ? *pb::Pardon::descriptor() : *pb::Certificate::descriptor());
    };
    if (!rests_on_disowned(record.message, key) && !std::ranges::all_of(operators_words_in(record.message), counts))
      ids.insert(record.id());
  }
  return ids;
}

// The former certificate, if a new key has taken the router's terms back to before it. Only a backup signs that.
const wire::Certificate* with_later_terms(const routing::Node& node) {
  if (!node.former || node.former->generation >= node.certificate->generation) return nullptr;
  const bool is_later =
      wire::serial_of_terms(node.former->message()) > wire::serial_of_terms(node.certificate->message());
  return is_later ? node.former.get() : nullptr;
}

}  // namespace

wire::OperatorKey keeping_stored(const wire::OperatorKey& key, const std::map<std::string, std::string>& stored) {
  wire::OperatorKey latest = latest_key(key, stored);
  if (latest.retired().empty()) return latest;
  wire::SignatureIds ids;
  for (const auto& [name, value] : stored) {
    pb::Record record;
    if (!verdict::Ledger::holds_no_record(name) && wire::parse(record, as_bytes(value))) add_signatures(record, ids);
  }
  return latest.keeping(std::move(ids)).disowning(latest.disowned());
}

// A forged pardon may have kept true records out, so the rest is not whole.
size_t KeyRotation::load_ledger(const wire::OperatorKey& given, const std::map<std::string, std::string>& stored,
                                bool is_whole) {
  const wire::OperatorKey key = latest_key(given, stored);
  if (key.current() != given.current())
    event_writer_.note("alarm",
                       "the key of operator.pub is retired, so its successor stays in use: copy in the latest file");
  if (const auto entry = stored.find(kOperatorKeyEntry); entry != stored.end())
    remembered_ = crypto::sha256(as_bytes(entry->second));
  const auto rest = forgeries_.erase_from(stored);
  const size_t damaged = rest ? ledger_.load(*rest) : ledger_.load(stored, is_whole);
  has_lost_only_forgeries_ = rest && is_whole && damaged == 0 && ledger_.had_history() &&
                             !stored.contains(std::string(verdict::Ledger::kTornKey));
  follow(key);
  return damaged;
}

wire::OperatorsWords KeyRotation::held() const {
  wire::OperatorsWords words{.key = self_.operator_key.current()};
  std::set<std::string> seen;
  const auto add = [&](std::vector<pb::Signed>& list, const pb::Signed& envelope) {
    if (seen.insert(envelope.signature()).second) list.push_back(envelope);
  };
  const auto add_record = [&](const pb::Record& record) {
    for (const pb::Signed* one : operators_words_in(record))
      add(record.has_pardon() ? words.pardons : words.certificates, *one);
  };
  for (const auto& [name, record] : ledger_.records()) {
    add_record(record.message);
    if (record.verdict == verdict::Verdict::kConvicted)
      words.convicts.emplace(number(record.parties[0].id), record.parties[0].generation);
  }
  for (const verdict::Record* finding : ledger_.waiting_findings()) add_record(finding->message);
  for (const auto& [before, source] : forgeries_.sources_of_f()) add(words.certificates, source);
  for (size_t id = 0; id < topology_.size(); ++id) {
    if (const auto* certificate = topology_.certificate(wire::router_id(id)))
      add(words.certificates, certificate->envelope);
    if (const auto* former = with_later_terms(topology_.node(wire::router_id(id))))
      add(words.certificates, former->envelope);
  }
  for (const wire::Certificate& certificate : topology_.kept()) add(words.certificates, certificate.envelope);
  return words;
}

void KeyRotation::tell_of_old_terms() {
  if (std::exchange(certificates_seen_, topology_.certificates_seen()) == topology_.certificates_seen()) return;
  for (size_t id = 0; id < topology_.size(); ++id) {
    const routing::Node& node = topology_.node(wire::router_id(id));
    if (!with_later_terms(node) || self_.operator_key.disowned().contains(wire::signature_id(node.former->envelope)))
      continue;
    if (!told_of_.emplace(id, node.certificate->generation).second) continue;
    event_writer_.note("alarm", fmt::format("the new key of {} was certified from a backup, and may have old links and "
                                            "prefixes: run `tally keygen` with the latest mesh file",
                                            node.certificate->name));
  }
}

bool KeyRotation::is_revoked(std::string_view key) const {
  constexpr const char* kPardons = "pardon/";
  const verdict::Records& records = ledger_.records();
  for (auto at = records.lower_bound(kPardons); at != records.end() && at->first.starts_with(kPardons); ++at) {
    const auto says = wire::peek<pb::Pardon>(at->second.message->pardon());
    if (says && says->revoked_key() == key) return true;
  }
  return false;
}

std::optional<pb::Record> KeyRotation::with_listed_certificates(const verdict::Record& record) const {
  if (listed_.retired().empty() || !record.blames() || rests_on_disowned(record.message, listed_)) return std::nullopt;
  bool has_gap = false;
  const auto is_listed = [&](const pb::Signed& envelope) {
    const bool counts = listed_.kept().contains(wire::signature_id(envelope)) ||
                        listed_.has_signed(envelope, *pb::Certificate::descriptor());
    has_gap |= !counts;
    return counts;
  };
  pb::Record message = record.message;
  if (!recertify(message, topology_, is_listed) || !has_gap) return std::nullopt;
  const auto renewed = ledger_.read(message);
  const bool says_the_same =
      renewed && renewed->key == record.key && ledger_.is_true(*renewed) && verdict::RecordPieces::can_carry(message);
  return says_the_same ? std::optional(std::move(message)) : std::nullopt;
}

void KeyRotation::tell_of_left_out(const std::set<std::string>& things) {
  if (things.empty()) return;
  event_writer_.note("alarm", fmt::format("operator.pub lacks signatures of a retired key that {} needs to be believed "
                                          "elsewhere: run `tally key keep` with this router's socket",
                                          fmt::join(things, ", ")));
}

void KeyRotation::tell_of_left_out(const Orders& orders) {
  std::set<std::string> things;
  for (const Orders::Order* order : orders.left_out())
    things.insert(fmt::format("the order about {}", fmt::join(order->says.names(), " - ")));
  tell_of_left_out(things);
}

void KeyRotation::find_what_is_amiss(const wire::OperatorKey& key) {
  std::set<std::string> left_out = left_out_by(key, ledger_);
  std::set<std::string> forged;
  for (const auto& [name, record] : ledger_.records()) {
    if (rests_on_disowned(record.message, key)) forged.insert(record.id());
  }
  bool judges_by_a_forgery = !forged.empty();
  // When the key changes, nothing in the map can be the new one's. So no signature need be checked.
  const bool is_rotated = key.current() != self_.operator_key.current();
  for (size_t id = 0; id < topology_.size(); ++id) {
    const wire::Certificate* certificate = topology_.certificate(wire::router_id(id));
    if (certificate == nullptr) continue;
    const crypto::Digest signature = wire::signature_id(certificate->envelope);
    if (key.disowned().contains(signature)) {
      forged.insert("the certificate of " + certificate->name);
    } else if (is_rotated && !key.kept().contains(signature)) {
      left_out.insert("the certificate of " + certificate->name);
    }
  }
  for (const auto& [before, source] : forgeries_.sources_of_f()) {
    if (ledger_.f() <= std::max<size_t>(before, self_.certificate.max_compromised)) continue;
    const std::string rise = fmt::format("the rise of max_compromised from {}", before);
    if (key.disowned().contains(wire::signature_id(source))) {
      forged.insert(rise);
      judges_by_a_forgery = true;
    } else if (!key.has_signed(source, *pb::Certificate::descriptor())) {
      left_out.insert(rise);
    }
  }
  ledger_.set_rests_on_a_forgery(judges_by_a_forgery);
  tell_of_left_out(left_out);
  if (!forged.empty())
    event_writer_.note(
        "alarm", fmt::format("the operator has disowned {}: restart tallyd to be rid of it", fmt::join(forged, ", ")));
}

std::set<RouterId> KeyRotation::follow(const wire::OperatorKey& key) {
  wire::OperatorKey& own = self_.operator_key;
  const bool is_wider = key.current() != own.current() || !std::ranges::includes(own.kept(), key.kept());
  if (!key.retired().empty()) {
    find_what_is_amiss(key);
    listed_ = key;
    own = keeping_held(key, ledger_).keeping(own.kept()).disowning(key.disowned());
    const std::string bytes = stored_form_of(key);
    const crypto::Digest digest = crypto::sha256(as_bytes(bytes));
    if (std::exchange(remembered_, digest) != digest) ledger_.store_aside(kOperatorKeyEntry, bytes);
  }
  return is_wider ? std::exchange(disbelieved_, {}) : std::set<RouterId>();
}

bool KeyRotation::on_bad_signature(RouterId from, const pb::Control& message) {
  const auto& type = message.record().has_pardon() ? *pb::Pardon::descriptor() : *pb::Certificate::descriptor();
  const auto is_good = [&](const pb::Signed* envelope) { return self_.operator_key.has_signed(*envelope, type); };
  if (!message.has_certificate() && !message.has_order() &&
      std::ranges::all_of(operators_words_in(message.record()), is_good))
    return false;
  if (!disbelieved_.insert(from).second) return true;
  event_writer_.note("alarm",
                     fmt::format("it refuses a signature that {} has passed on as the operator's: copy in the latest "
                                 "operator.pub and reload, or see whether another router's alarm asks for `tally "
                                 "key keep`. If neither helps, it is a forgery",
                                 topology_.name_of(from)));
  return true;
}

}  // namespace tallymesh
