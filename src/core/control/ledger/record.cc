#include "control/ledger/record.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <set>

#include "base/limits.h"
#include "base/search.h"
#include "control/ledger/complaints.h"
#include "control/ledger/naming.h"
#include "control/ledger/statement.h"
#include "control/ledger/summary.h"

namespace tallymesh::verdict {
namespace {

using Envelopes = google::protobuf::RepeatedPtrField<pb::Signed>;
using Party = Record::Party;

std::atomic<Record::CachedRead> cached_read = nullptr;

std::string key_of(std::span<const Party> parties) {
  std::vector<std::string> keys;
  for (const Party& one : parties) keys.push_back(fmt::format("{}.{}", number(one.id), one.generation));
  if (keys.back() < keys.front()) std::ranges::reverse(keys);
  return fmt::to_string(fmt::join(keys, "/"));
}

// Too long for anyone to find two texts with one hash.
std::string hash_of(std::string_view text) {
  const crypto::Digest digest = crypto::sha256(as_bytes(text));
  return fmt::format("{:02x}", fmt::join(digest.begin(), digest.begin() + digest.size() / 2, ""));
}

template <typename Ids>
Route as_route(const Ids& ids) {
  Route route;
  for (const uint32_t id : ids) route.push_back(wire::is_router_id(id) ? wire::router_id(id) : kAnyRouter);
  return route;
}

// The routers whose certificates come with it, in their order.
Route routers_of(const pb::Accusation& accusation) {
  if (!accusation.summaries().empty()) return Summary::read(accusation.summaries(0)).value_or(Summary()).route();
  Route routers;
  for (const pb::Signed& envelope : accusation.statements()) {
    const auto statement = Statement::read(envelope);
    routers.push_back(statement ? statement->signer() : kAnyRouter);
  }
  return routers;
}

// Null unless that is the very certificate which is known for the router.
const wire::Certificate* known_as(const pb::Signed& envelope, RouterId router, const CertificateOf& known) {
  const wire::Certificate* own = known ? known(router) : nullptr;
  return own && own->envelope.signature() == envelope.signature() && own->envelope.body() == envelope.body() ? own
                                                                                                             : nullptr;
}

// A finding has dozens, and nearly all are known. Any other is read into `unknown`. Null if it cannot be.
const wire::Certificate* certificate_in(const pb::Signed& envelope, RouterId router, const CertificateOf& known,
                                        std::optional<wire::Certificate>& unknown) {
  if (const wire::Certificate* own = known_as(envelope, router, known)) return own;
  unknown = wire::Certificate::read(envelope);
  return unknown ? &*unknown : nullptr;
}

// Each router is there once, and has its certificate. With `is_path`, each is certified for a link to the next.
bool read_parties(const Route& routers, const Envelopes& certificates, bool is_path, const CertificateOf& known,
                  Record& record) {
  std::optional<wire::Certificate> unknown;
  auto envelope = certificates.begin();
  std::set<RouterId> seen;
  for (size_t hop = 0; hop < routers.size(); ++hop) {
    const bool is_last = hop + 1 == routers.size();
    if (routers[hop] == kAnyRouter && record.kind == Record::Kind::kDeclaration && hop > 0 && !is_last) {
      record.parties.push_back({kAnyRouter, 0, "*"});
      continue;
    }
    if (envelope == certificates.end()) return false;
    const wire::Certificate* certificate = certificate_in(*envelope++, routers[hop], known, unknown);
    if (!certificate || certificate->id != routers[hop] || !seen.insert(routers[hop]).second) return false;
    // Or a router that kept its certificate from before k was raised could be in no verdict on the longest segments.
    const bool sets_k = hop == 0 || record.kind != Record::Kind::kDeclaration;
    if (sets_k && routers.size() > certificate->max_adjacent + 2) return false;
    if (is_path && !is_last && routers[hop + 1] != kAnyRouter &&
        std::ranges::count(certificate->links, routers[hop + 1], &wire::Certificate::Link::neighbor) == 0) {
      return false;
    }
    record.parties.push_back({certificate->id, certificate->generation, certificate->name});
    record.certified_f = std::max<size_t>(record.certified_f, certificate->max_compromised);
  }
  return !routers.empty() && envelope == certificates.end();
}

std::string describe(const pb::Statement& up, const pb::Statement& down, const std::vector<Party>& ends) {
  if (up.question() == pb::MISSING) {
    return fmt::format("{} signed that {} took a packet from it; {} signed that it did not", ends[0].name, ends[1].name,
                       ends[1].name);
  }
  return fmt::format("{} signed that it took a packet {} time(s) from {}; {} signed that it sent it at most {}",
                     ends[1].name, down.took(), ends[0].name, ends[0].name, uint64_t{up.passed()} + up.unsure());
}

bool read_statements(const Envelopes& envelopes, Record& record) {
  std::vector<Statement> statements;
  for (const Party& signer : record.parties) {
    auto statement = Statement::read(envelopes[static_cast<int>(statements.size())]);
    if (!statement || statement->says.generation() != signer.generation) return false;
    statements.push_back(std::move(*statement));
  }
  if (statements.size() == 1) {
    record.detail = "its own signed figures for one packet do not add up";
    return !adds_up(statements[0]);
  }
  if (statements[0].says.question() == pb::SURPLUS) std::swap(record.parties[0], record.parties[1]);
  const auto [up, down] = crossing(statements[0], statements[1]);
  record.detail = describe(up, down, record.parties);
  return statements.size() == 2 && contradict(statements[0], statements[1]);
}

// The summaries name every router's key, so a pardon of any of them voids the pair for good.
bool read_summaries(const pb::Accusation& accusation, Record& record) {
  if (accusation.summaries_size() != 2 || !accusation.statements().empty()) return false;
  const auto opening = Summary::read(accusation.summaries(0));
  const auto answer = Summary::read(accusation.summaries(1));
  const auto segment = opening && answer ? contradict(*opening, *answer) : std::nullopt;
  if (!segment || !std::ranges::equal(opening->says.generations(), record.parties, {}, {}, &Party::generation)) {
    return false;
  }
  if (*segment != opening->route()) std::ranges::reverse(record.parties);
  record.detail = fmt::format("by their signed summaries, {} received packets that {} did not send",
                              record.parties.back().name, record.parties.front().name);
  return true;
}

void blame(Record& record) {
  record.verdict = record.parties.size() == 1 ? Verdict::kConvicted : Verdict::kAccused;
  record.epoch = record.message->epoch();
}

bool read_accusation(const pb::Accusation& accusation, const CertificateOf& known, Record& record) {
  record.kind = Record::Kind::kAccusation;
  const bool is_segment = !accusation.summaries().empty();
  if (!read_parties(routers_of(accusation), accusation.certificates(), is_segment, known, record)) return false;
  blame(record);
  record.key = "accusation/" + key_of(record.parties);
  return is_segment ? read_summaries(accusation, record) : read_statements(accusation.statements(), record);
}

bool read_finding(const pb::Finding& finding, const CertificateOf& known, Record& record) {
  record.kind = Record::Kind::kFinding;
  const Route named = as_route(finding.routers());
  std::set<std::string> keys;
  std::vector<Record> grounds;
  for (const pb::Accusation& accusation : finding.accusations()) {
    pb::Record one;
    one.set_epoch(record.message->epoch());
    *one.mutable_accusation() = accusation;
    Record& ground = grounds.emplace_back(Record{.message = Shared(std::move(one))});
    if (!read_accusation(accusation, known, ground) || !keys.insert(ground.key).second) return false;
    const auto fits = [](const Party& one, RouterId id) { return one.id == id || id == kAnyRouter; };
    const auto part = position_in(ground.parties, named, fits);
    if (record.parties.empty() && part)
      std::copy_n(&ground.parties[*part], named.size(), std::back_inserter(record.parties));
    record.certified_f = std::max(record.certified_f, ground.certified_f);
  }
  record.grounds = Shared(std::move(grounds));
  if (record.parties.empty() || named.front() == kAnyRouter || named.back() == kAnyRouter) return false;
  for (size_t place = 0; place < named.size(); ++place) {
    if (named[place] == kAnyRouter) record.parties[place] = {kAnyRouter, 0, "*"};
  }
  blame(record);
  record.key = fmt::format("finding/{}/{}", key_of(record.parties), hash_of(fmt::to_string(fmt::join(keys, " "))));
  record.detail =
      fmt::format("without it, {} accusations would need more faulty routers than there can be", keys.size());
  return true;
}

Rank rank_of(const pb::Declaration& says) {
  return {{says.branch(), says.branch_tag()}, says.era(), says.version() > 0 ? says.version() : says.epoch()};
}

bool is_complaint(const pb::Declaration& says, const Record& record) {
  return says.generation() == record.parties[0].generation && says.state() == pb::Declaration::FREE &&
         says.slot() >= kFirstComplaintSlot && says.slot() < kFirstComplaintSlot + limits::kComplaintSlots &&
         says.branch() == 0 && says.version() == 0 && record.parties.size() == 1 &&
         record.complains_of != Source{record.author()} && record.complains_of.size() <= limits::kLongestSegment &&
         is_source(record.complains_of);
}

// A link's slot holds only what begins with that link.
bool is_in_a_slot(const pb::Record::Declared& declared, const CertificateOf& known, const Record& record) {
  if (record.slot_number < limits::kSlots) return true;
  std::optional<wire::Certificate> unknown;
  const wire::Certificate* author = certificate_in(declared.certificates(0), record.author(), known, unknown);
  const auto is_its_link = [&](const auto& link) { return link_slot(link.neighbor) == record.slot_number; };
  return author && std::ranges::any_of(author->links, is_its_link) &&
         (record.parties.size() == 1 || link_slot(record.parties[1].id) == record.slot_number);
}

bool read_declaration(const pb::Record::Declared& declared, const CertificateOf& known, Record& record) {
  record.kind = Record::Kind::kDeclaration;
  const auto says = wire::peek<pb::Declaration>(declared.declaration());
  if (!says || declared.declaration().body().size() > 2 * limits::kLongestReason) return false;
  if (says->branch() == 0 && says->branch_tag() != 0) return false;  // its key would not show the tag
  if (!read_parties(as_route(says->segment()), declared.certificates(), true, known, record)) return false;
  if (says->state() == pb::Declaration::LOSSY) record.verdict = Verdict::kLossy;
  if (says->state() == pb::Declaration::UNSTABLE) record.verdict = Verdict::kUnstable;
  record.epoch = says->epoch();
  record.rank = rank_of(*says);
  record.slot = slot_key(record.author(), says->generation(), says->slot());
  record.slot_number = says->slot();
  record.key = declaration_key(declared.declaration());
  record.detail = says->reason();
  record.was_cut_off = says->was_cut_off();
  record.spared = says->spared();
  record.shift = limits::shift_of(says->shift_s());
  record.probation = says->probation_s() * 1s;
  // The author's words reach every operator's terminal.
  std::ranges::replace_if(
      record.detail, [](char letter) { return letter < ' ' || letter > '~'; }, '?');
  record.complains_of = as_route(says->complains_of());
  if (!record.complains_of.empty()) return is_complaint(*says, record);
  return says->generation() == record.parties[0].generation && is_in_a_slot(declared, known, record) &&
         record.verdict.has_value() == (record.parties.size() > 1);
}

bool read_pardon(const pb::Signed& envelope, Record& record) {
  const auto pardon = wire::peek<pb::Pardon>(envelope);
  if (!pardon || !wire::is_router_id(pardon->router())) return false;
  record.kind = Record::Kind::kPardon;
  record.parties = {{wire::router_id(pardon->router()), pardon->generation(), pardon->name()}};
  const Epoch brought_forward = record.message->epoch();  // the operator's clock may have been ahead
  record.epoch = brought_forward == 0 ? pardon->epoch() : std::min(brought_forward, pardon->epoch());
  const bool names_convictions = !pardon->upheld().empty() || !pardon->lifted().empty();
  record.key = "pardon/" + key_of(record.parties) + (names_convictions ? "/" + hash_of(envelope.body()) : "");
  return true;
}

std::optional<Record> read_record(pb::Record message, const CertificateOf& known) {
  Record record{.message = Shared(std::move(message))};
  const pb::Record& says = record.message;
  const bool sound = (says.has_accusation() && read_accusation(says.accusation(), known, record)) ||
                     (says.has_finding() && read_finding(says.finding(), known, record)) ||
                     (says.has_declared() && read_declaration(says.declared(), known, record)) ||
                     (says.has_pardon() && read_pardon(says.pardon(), record));
  return sound ? std::optional(std::move(record)) : std::nullopt;
}

template <typename Message>
bool is_signed_as(const pb::Signed& envelope, RouterId router, const pb::Signed& certificate,
                  const CertificateOf& known) {
  std::optional<wire::Certificate> unknown;
  const wire::Certificate* signer = certificate_in(certificate, router, known, unknown);
  return signer && wire::is_signed_by(envelope, *Message::descriptor(), signer->key);
}

// It has been read, so each of its routers has a certificate.
bool is_signed(const pb::Accusation& accusation, const CertificateOf& known) {
  const Envelopes& certificates = accusation.certificates();
  const Route routers = routers_of(accusation);
  for (int place = 0; place < accusation.statements_size(); ++place) {
    if (!is_signed_as<pb::Statement>(accusation.statements(place), routers[place], certificates[place], known))
      return false;
  }
  return accusation.summaries().empty() ||
         (is_signed_as<pb::Summary>(accusation.summaries(0), routers.front(), *certificates.begin(), known) &&
          is_signed_as<pb::Summary>(accusation.summaries(1), routers.back(), *certificates.rbegin(), known));
}

}  // namespace

std::string_view name_of(Verdict verdict) {
  return std::array{"congested", "unstable", "lossy", "accused", "convicted"}[static_cast<size_t>(verdict)];
}

std::optional<Record> Record::read(pb::Record message, const CertificateOf& known) {
  message.DiscardUnknownFields();
  const auto read = [&] { return read_record(std::move(message), known); };
  const CachedRead cached = cached_read;
  return cached ? cached(message, read) : read();
}

void Record::set_cached_read(CachedRead cached) { cached_read = cached; }

bool Record::is_true(const wire::OperatorKey& operator_key, size_t f, const CertificateOf& known,
                     const IsChecked& is_checked) const {
  const auto is_certified = [&](const pb::Signed& envelope) {
    const auto is_known = [&](const Party& one) { return known_as(envelope, one.id, known) != nullptr; };
    return std::ranges::any_of(parties, is_known) || operator_key.has_signed(envelope, *pb::Certificate::descriptor());
  };
  if (kind == Kind::kPardon) return wire::open<pb::Pardon>(message->pardon(), operator_key).has_value();
  if (kind == Kind::kAccusation) {
    return is_signed(message->accusation(), known) &&
           std::ranges::all_of(message->accusation().certificates(), is_certified);
  }
  if (kind == Kind::kDeclaration) {
    const pb::Record::Declared& declared = message->declared();
    return is_signed_as<pb::Declaration>(declared.declaration(), author(), declared.certificates(0), known) &&
           std::ranges::all_of(declared.certificates(), is_certified);
  }
  // Evidence against a router's old key must not convict its new one.
  const auto has_other_key = [&](const Party& one) {
    const auto named = std::ranges::find(parties, one.id, &Party::id);
    return named != parties.end() && named->generation != one.generation;
  };
  for (const Record& ground : *grounds) {
    if (std::ranges::any_of(ground.parties, has_other_key)) return false;
    if (!(is_checked && is_checked(ground)) && !ground.is_true(operator_key, f, known)) return false;
  }
  return follows_by(f);
}

bool Record::follows_by(size_t f) const {
  Segments segments;
  for (const Record& ground : *grounds) segments.push_back(route_of(ground.parties));
  return lowest_f_naming(route_of(parties), segments, f).has_value();
}

size_t Record::highest_f() const {
  size_t highest = 0;
  for (size_t f = certified_f; grounds->size() > 1 && f <= limits::kHighestF && follows_by(f); ++f) highest = f;
  return highest;
}

std::string Record::id() const {
  if (!complains_of.empty()) return exclusion_id("complaint", parties);
  return exclusion_id(verdict ? name_of(*verdict) : kind == Kind::kPardon ? "pardon" : "lifted", parties);
}

bool upholds(const Record& record, const Party& convict) {
  if (record.kind != Record::Kind::kPardon) return false;
  const pb::Pardon says = wire::peek<pb::Pardon>(record.message->pardon()).value_or(pb::Pardon());
  const auto upheld = says.upheld().find(number(convict.id));
  return upheld != says.upheld().end() && upheld->second == convict.generation;
}

Route route_of(std::span<const Party> parties) {
  Route route;
  for (const Party& one : parties) route.push_back(one.id);
  return route;
}

std::string slots_key(RouterId author, uint32_t generation) {
  return fmt::format("slot/{}.{}/", number(author), generation);
}

std::string slot_key(RouterId author, uint32_t generation, size_t slot) {
  return fmt::format("{}{}/", slots_key(author, generation), slot);
}

// Keys sort by rank, as each letter here sorts after any hexadecimal digit. Those of branch 0 are on old disks, and
// must stay as they are.
std::string declaration_key(const pb::Signed& declaration) {
  const auto says = wire::peek<pb::Declaration>(declaration);
  if (!says || says->segment().empty()) return {};
  std::string key = slot_key(wire::router_id(says->segment(0)), says->generation(), says->slot());
  const Rank rank = rank_of(*says);
  if (rank.branch.number > 0) key += fmt::format("x{:08x}{:08x}/", rank.branch.number, rank.branch.tag);
  if (rank.era > 0) key += fmt::format("r{:08x}", rank.era);
  const bool names_what_it_lifts = says->version() > 0 && says->state() == pb::Declaration::FREE;
  return fmt::format("{}{:08x}{}{}", key, rank.version, names_what_it_lifts ? "z" : "", hash_of(declaration.body()));
}

std::string exclusion_id(std::string_view verdict, std::vector<Party> parties) {
  if (parties.back().id < parties.front().id) std::ranges::reverse(parties);
  std::string id(verdict);
  for (const Party& one : parties) id += ":" + one.name;
  return id;
}

bool set_certificates(pb::Record& record, const CertificateOf& find, size_t f) {
  bool has_all = true;
  size_t count = 0;
  size_t bytes = 0;
  const auto fill = [&](const Route& routers, Envelopes& certificates) {
    certificates.Clear();
    for (const RouterId router : routers) {
      if (router == kAnyRouter) continue;
      const wire::Certificate* certificate = find(router);
      bytes += certificate ? certificate->envelope.body().size() : 0;
      has_all &= certificate && (++count <= (f + 1) * limits::kLongestSegment || bytes < limits::kLargestMessage);
      if (has_all) *certificates.Add() = certificate->envelope;
    }
  };
  const auto fill_accusation = [&](pb::Accusation& one) { fill(routers_of(one), *one.mutable_certificates()); };
  if (record.has_accusation()) fill_accusation(*record.mutable_accusation());
  if (record.has_finding()) std::ranges::for_each(*record.mutable_finding()->mutable_accusations(), fill_accusation);
  if (const auto says = wire::peek<pb::Declaration>(record.declared().declaration()); says && record.has_declared()) {
    fill(as_route(says->segment()), *record.mutable_declared()->mutable_certificates());
  }
  return has_all;
}

}  // namespace tallymesh::verdict
