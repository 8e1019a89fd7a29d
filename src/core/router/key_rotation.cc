#include "router/key_rotation.h"

#include <fmt/format.h>

namespace tallymesh {
namespace {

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

void add_signatures(const pb::Record& record, wire::SignatureIds& ids) {
  for (const pb::Signed* envelope : operators_words_in(record)) ids.insert(wire::signature_id(*envelope));
}

wire::OperatorKey keeping_held(const wire::OperatorKey& key, const verdict::Ledger& ledger) {
  wire::SignatureIds ids;
  for (const auto& [name, record] : ledger.records()) add_signatures(record.message, ids);
  return key.keeping(std::move(ids));
}

// The ids of the pardons, and of the blame in force, that this key alone would prove to nobody else.
std::set<std::string> left_out_by(const wire::OperatorKey& key, const verdict::Ledger& ledger) {
  std::set<std::string> ids;
  for (const auto& [name, record] : ledger.records()) {
    const bool is_pardon = record.kind == verdict::Record::Kind::kPardon;
    const auto in_force = ledger.excluded().all().find(record.id());
    if (!is_pardon && (!record.blames() || in_force == ledger.excluded().all().end() || in_force->second.key != name))
      continue;
    const auto counts = [&](const pb::Signed* envelope) {
      return key.kept().contains(wire::signature_id(*envelope)) ||
             key.has_signed(*envelope, is_pardon ? *pb::Pardon::descriptor() : *pb::Certificate::descriptor());
    };
    if (!std::ranges::all_of(operators_words_in(record.message), counts)) ids.insert(record.id());
  }
  return ids;
}

}  // namespace

wire::OperatorKey keeping_stored(const wire::OperatorKey& key, const std::map<std::string, std::string>& stored) {
  if (key.retired().empty()) return key;
  wire::SignatureIds ids;
  for (const auto& [name, value] : stored) {
    pb::Record record;
    if (!verdict::Ledger::holds_no_record(name) && wire::parse(record, as_bytes(value))) add_signatures(record, ids);
  }
  return key.keeping(std::move(ids));
}

std::set<RouterId> KeyRotation::follow(const wire::OperatorKey& key) {
  wire::OperatorKey& own = self_.operator_key;
  const bool is_wider = key.current() != own.current() || !std::ranges::includes(own.kept(), key.kept());
  if (!key.retired().empty()) {
    own = keeping_held(key, ledger_).keeping(own.kept());
    if (const auto ids = left_out_by(key, ledger_); !ids.empty()) {
      journal_.note("alarm", fmt::format("operator.pub lacks signatures of a retired key that {} needs to be believed "
                                         "elsewhere: give the evidence or pardon to `tally key keep`",
                                         fmt::join(ids, ", ")));
    }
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
  journal_.note("alarm",
                fmt::format("it refuses a signature that {} has passed on as the operator's: copy in the latest "
                            "operator.pub and reload, or see whether another router's alarm asks for `tally "
                            "key keep`. If neither helps, it is a forgery",
                            topology_.name_of(from)));
  return true;
}

}  // namespace tallymesh
