#include "verdict/record.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/limits.h"

namespace tallymesh::verdict {
namespace {

constexpr size_t kLargestLinkVerdict = 256;

Record::Party party(const wire::Certificate& certificate) {
  return {certificate.id, certificate.generation, certificate.name};
}

std::string describe(const pb::Statement& up, const pb::Statement& down, const std::vector<Record::Party>& ends) {
  if (up.question() == pb::MISSING) {
    return fmt::format("{} signed that {} took a packet from it; {} signed that it did not", ends[0].name, ends[1].name,
                       ends[1].name);
  }
  return fmt::format("{} signed that it took a packet {} time(s) from {}; {} signed that it sent it at most {}",
                     ends[1].name, down.took(), ends[0].name, ends[0].name, uint64_t{up.passed()} + up.unsure());
}

bool read_accusation(const pb::Accusation& accusation, Record& record) {
  const int count = accusation.statements_size();
  if (count < 1 || count > 2 || accusation.certificates_size() != count) return false;
  std::vector<Statement> statements;
  for (int index = 0; index < count; ++index) {
    auto statement = Statement::read(accusation.statements(index));
    const auto certificate = wire::Certificate::read(accusation.certificates(index));
    if (!statement || !certificate) return false;
    statements.push_back(std::move(*statement));
    record.parties.push_back(party(*certificate));
  }
  record.epoch = record.message.epoch();
  if (count == 1) {
    record.kind = Record::Kind::kSelfContradiction;
    record.detail = "its own signed figures for one packet do not add up";
    return !adds_up(statements[0]);
  }
  if (statements[0].says.question() == pb::SURPLUS) std::swap(record.parties[0], record.parties[1]);
  const auto [up, down] = crossing(statements[0], statements[1]);
  record.kind = Record::Kind::kContradiction;
  record.detail = describe(up, down, record.parties);
  return contradict(statements[0], statements[1]);
}

bool read_link_verdict(const pb::Record::Lossy& lossy, Record& record) {
  const auto verdict = wire::peek<pb::LinkVerdict>(lossy.verdict());
  const auto author = wire::Certificate::read(lossy.certificate());
  if (!verdict || !author || lossy.verdict().body().size() > kLargestLinkVerdict) return false;
  const RouterId neighbor = wire::router_id(verdict->neighbor());
  record.kind = Record::Kind::kLinkVerdict;
  record.parties = {party(*author), {neighbor, 0, author->name_of(neighbor)}};
  record.version = verdict->version();
  record.epoch = verdict->epoch();
  record.detail = verdict->reason();
  // The author's words reach every operator's terminal.
  std::ranges::replace_if(
      record.detail, [](char letter) { return letter < ' ' || letter > '~'; }, '?');
  return verdict->author() == number(author->id) && verdict->generation() == author->generation &&
         !record.parties[1].name.empty() && record.version >= 1 && record.version <= limits::kLastLinkVersion;
}

bool read_pardon(const pb::Signed& envelope, Record& record) {
  const auto pardon = wire::peek<pb::Pardon>(envelope);
  if (!pardon || !wire::is_router_id(pardon->router())) return false;
  record.kind = Record::Kind::kPardon;
  record.parties = {{wire::router_id(pardon->router()), pardon->generation(), pardon->name()}};
  record.epoch = pardon->epoch();
  return true;
}

std::optional<wire::Certificate> certified(const pb::Signed& envelope, const crypto::PublicKey& operator_key) {
  auto certificate = wire::Certificate::read(envelope);
  return certificate && certificate->is_signed_by(operator_key) ? certificate : std::nullopt;
}

}  // namespace

std::optional<Record> Record::read(const pb::Record& message) {
  Record record{.message = message};
  record.message.DiscardUnknownFields();
  const bool sound = (message.has_accusation() && read_accusation(message.accusation(), record)) ||
                     (message.has_lossy() && read_link_verdict(message.lossy(), record)) ||
                     (message.has_pardon() && read_pardon(message.pardon(), record));
  return sound ? std::optional(std::move(record)) : std::nullopt;
}

bool Record::is_authentic(const crypto::PublicKey& operator_key) const {
  if (kind == Kind::kPardon) return wire::open<pb::Pardon>(message.pardon(), operator_key).has_value();
  if (kind == Kind::kLinkVerdict) {
    const auto author = certified(message.lossy().certificate(), operator_key);
    return author && wire::open<pb::LinkVerdict>(message.lossy().verdict(), author->key);
  }
  const pb::Accusation& accusation = message.accusation();
  for (int index = 0; index < accusation.statements_size(); ++index) {
    const auto signer = certified(accusation.certificates(index), operator_key);
    const auto statement = Statement::read(accusation.statements(index));
    if (!signer || !statement || !statement->is_signed_by(*signer)) return false;
  }
  return true;
}

std::string Record::register_key() const {
  return verdict::register_key(parties[0].id, parties[0].generation, parties[1].id);
}

std::string register_key(RouterId author, uint32_t generation, RouterId neighbor) {
  return fmt::format("link/{}.{}/{}/", number(author), generation, number(neighbor));
}

std::string Record::key() const {
  if (kind == Kind::kLinkVerdict) return fmt::format("{}{:02}", register_key(), version);
  std::vector<std::string> keys;
  keys.reserve(parties.size());
  for (const Party& one : parties) keys.push_back(fmt::format("{}.{}", number(one.id), one.generation));
  std::ranges::sort(keys);
  return fmt::format("{}/{}", kind == Kind::kPardon ? "pardon" : "accusation", fmt::join(keys, "/"));
}

std::string Record::id() const {
  if (kind == Kind::kLinkVerdict) return exclusion_id(says_lossy() ? "lossy" : "clean", parties);
  if (kind == Kind::kPardon) return exclusion_id("pardon", parties);
  return exclusion_id(kind == Kind::kContradiction ? "accused" : "convicted", parties);
}

std::string exclusion_id(std::string_view verdict, std::vector<Record::Party> parties) {
  std::ranges::sort(parties, {}, &Record::Party::id);
  std::string id(verdict);
  for (const Record::Party& one : parties) id += ":" + one.name;
  return id;
}

}  // namespace tallymesh::verdict
