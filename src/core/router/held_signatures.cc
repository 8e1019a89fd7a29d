#include "router/held_signatures.h"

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

wire::OperatorKey keeping_held(const wire::OperatorKey& key, const verdict::Ledger& ledger) {
  wire::SignatureIds ids;
  for (const auto& [name, record] : ledger.records()) add_signatures(record.message, ids);
  return key.keeping(std::move(ids));
}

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

}  // namespace tallymesh
