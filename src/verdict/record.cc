#include "verdict/record.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/limits.h"

namespace tallymesh::verdict {
namespace {

Record::Party party(const wire::Certificate& certificate) {
  return {certificate.id, certificate.generation, certificate.name};
}

// A segment is accused on the word of one of its ends, so a liar can only hurt paths through itself.
bool read_accusation(const pb::Accusation& accusation, Record& record) {
  const auto finding = wire::peek<pb::Finding>(accusation.finding());
  const auto summary = finding ? wire::peek<pb::Summary>(finding->ours()) : std::nullopt;
  if (!summary || summary->segment_size() < 3 || summary->segment_size() != accusation.certificates_size())
    return false;
  for (int place = 0; place < summary->segment_size(); ++place) {
    const auto certificate = wire::Certificate::read(accusation.certificates(place));
    if (!certificate || number(certificate->id) != summary->segment(place) ||
        static_cast<uint32_t>(summary->segment_size()) > certificate->max_adjacent + 2) {
      return false;
    }
    record.parties.push_back(party(*certificate));
  }
  record.kind = Record::Kind::kSegment;
  record.epoch = record.message.epoch();
  record.detail = finding->has_theirs() ? fmt::format("{} packets were missing and {} never sent, of about {}",
                                                      finding->missing(), finding->surplus(), summary->packets())
                                        : "a summary did not come";
  return true;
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
                     (message.has_pardon() && read_pardon(message.pardon(), record));
  return sound ? std::optional(std::move(record)) : std::nullopt;
}

bool Record::is_authentic(const crypto::PublicKey& operator_key) const {
  if (kind == Kind::kPardon) return wire::open<pb::Pardon>(message.pardon(), operator_key).has_value();
  const pb::Accusation& accusation = message.accusation();
  const auto is_certified = [&](const pb::Signed& envelope) { return certified(envelope, operator_key).has_value(); };
  const auto is_accuser = [&](int place) {
    const auto end = wire::Certificate::read(accusation.certificates(place));
    return end && wire::open<pb::Finding>(accusation.finding(), end->key);
  };
  return std::ranges::all_of(accusation.certificates(), is_certified) &&
         (is_accuser(0) || is_accuser(accusation.certificates_size() - 1));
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
  return fmt::format("{}/{}", kind == Kind::kPardon ? "pardon" : "accusation", fmt::join(keys, "/"));
}

std::string Record::id() const {
  if (kind == Kind::kLinkVerdict) return exclusion_id(says_lossy() ? "lossy" : "clean", parties);
  if (kind == Kind::kPardon) return exclusion_id("pardon", parties);
  return exclusion_id("accused", parties);
}

std::string exclusion_id(std::string_view verdict, std::vector<Record::Party> parties) {
  std::string id(verdict);
  for (const Record::Party& one : parties) id += ":" + one.name;
  return id;
}

}  // namespace tallymesh::verdict
