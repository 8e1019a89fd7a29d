#include "control/ledger/lapses.h"

#include <fmt/format.h>

#include <sstream>

namespace tallymesh::verdict {
namespace {

// It is written first. After the fields, where it is read too, release 0.2.0 would ignore it and see an open note.
constexpr std::string_view kLiftedWord = "lifted";

std::string name_of_note(const Record::Party& convict) {
  return fmt::format("{}.{}", number(convict.id), convict.generation);
}

// Nobody signs a note, and one bit of a torn disk could make it name another router.
std::string with_checksum(std::string_view fields) {
  const crypto::Digest digest = crypto::sha256(as_bytes(fields));
  return fmt::format("{} {:02x}", fields, fmt::join(std::span(digest).first(8), ""));
}

}  // namespace

Lapses::Lapses(const wire::OperatorKey& operator_key, const ExcludedSet& excluded, Store& store)
    : prefix_(fmt::format("{}{:02x}/", kPrefix, fmt::join(std::span(operator_key.first()).first(8), ""))),
      excluded_(excluded),
      store_(store) {}

std::string Lapses::key_of(const Record::Party& convict) const { return prefix_ + name_of_note(convict); }

std::optional<Lapses::Note> Lapses::read_note(const std::string& value) {
  if (value != with_checksum(value.substr(0, value.rfind(' ')))) return std::nullopt;
  Note note;
  uint32_t id = 0;
  std::string next;
  const bool opens_as_lifted = value.starts_with(kLiftedWord);
  std::istringstream fields(value.substr(opens_as_lifted ? kLiftedWord.size() : 0));
  fields >> id >> note.convict.generation >> note.epoch >> note.liftings >> note.convict.name >> next;
  if (!fields || !wire::is_router_id(id)) return std::nullopt;
  note.convict.id = wire::router_id(id);
  note.is_lifted = opens_as_lifted || next == kLiftedWord;
  return note;
}

void Lapses::write(const std::string& key, Note note) {
  const auto& [id, generation, name] = note.convict;
  std::string fields = fmt::format("{} {} {} {} {}", number(id), generation, note.epoch, note.liftings, name);
  if (note.is_lifted) fields = fmt::format("{} {}", kLiftedWord, fields);
  note.ticket = store_.store_note(key, with_checksum(fields));
  notes_[key] = std::move(note);
}

// A finding on the disk was in force here, unless dead keys made it. Then only what is left of a note shows that.
size_t Lapses::load(const std::map<std::string, std::string>& stored, const std::vector<Record>& findings) {
  std::vector<std::string> unread;
  for (auto at = stored.lower_bound(std::string(kPrefix)); at != stored.end() && is_note(at->first); ++at) {
    const auto note = at->first.starts_with(prefix_) ? read_note(at->second) : std::nullopt;
    note ? void(notes_.emplace(at->first, *note)) : unread.push_back(at->first);
  }
  take_back_liftings();
  for (const Record& finding : findings) {
    const Record::Party& convict = finding.parties[0];
    const std::string name = name_of_note(convict);
    const bool was_noted = std::erase_if(unread, [&](const std::string& key) {
                             return key.size() == prefix_.size() + name.size() && key.ends_with(name);
                           }) > 0;
    if (notes_.contains(prefix_ + name) || (excluded_.voids(finding) && !was_noted)) continue;
    note(finding);
  }
  std::erase_if(unread, [&](const std::string& key) { return !key.starts_with(prefix_); });
  for (const std::string& key : unread) store_.store_note(key, "");
  return unread.size();
}

// A note that counts more liftings than the ledger has may have been closed by a thief's. A true one closes it again.
void Lapses::take_back_liftings() {
  for (const auto& [key, note] : notes_) {
    const size_t liftings = excluded_.liftings_of(note.convict);
    if (note.liftings <= liftings) continue;
    const bool reopens = note.is_lifted && note.epoch != 0;  // else it has never been of a conviction
    write(key, {note.convict, note.epoch, reopens ? excluded_.liftings_of(note.convict, note.epoch) : liftings,
                note.is_lifted && !reopens});
  }
}

// A router that was away gets the pardons first, so the order of arrival cannot show that a lifting was meant for an
// earlier conviction. Its date can, and so can this router's memory of that conviction, which no liar can change.
void Lapses::note(const Record& record) {
  if (!record.convicts_by_witnesses()) return;
  const Record::Party& convict = record.parties[0];
  const std::string key = key_of(convict);
  const auto earlier = notes_.find(key);
  if (earlier != notes_.end() && !earlier->second.is_lifted) return;
  const size_t spent = earlier == notes_.end() ? 0 : earlier->second.liftings;
  write(key,
        {convict, std::max<Epoch>(record.epoch, 1), std::max(spent, excluded_.liftings_of(convict, record.epoch))});
}

// Nobody signs a conviction's date, so its convict could put it before any lifting that is left unused.
void Lapses::spend_liftings(const ExcludedSet& sealed) {
  for (const Record::Party& convict : sealed.lifted_keys()) {
    if (excluded_.is_dead_key(convict.id, convict.generation) || store_.is_about_to_convict(convict)) continue;
    const std::string key = key_of(convict);
    const size_t liftings = sealed.liftings_of(convict);
    const auto noted = notes_.find(key);
    if (noted == notes_.end() || (noted->second.is_lifted && noted->second.liftings < liftings))
      write(key, {noted == notes_.end() ? convict : noted->second.convict,
                  noted == notes_.end() ? 0 : noted->second.epoch, liftings, true});
  }
}

// A pardon that upholds the conviction needs no rule here: it brings the conviction back.
void Lapses::settle() {
  std::erase_if(notes_, [&](const auto& entry) {
    if (!excluded_.is_dead_key(entry.second.convict.id, entry.second.convict.generation)) return false;
    store_.store_note(entry.first, "");
    return true;
  });
  for (const auto& [key, note] : notes_) {
    const size_t liftings = excluded_.liftings_of(note.convict);
    if (note.is_lifted || liftings <= note.liftings || excluded_.is_convicted(note.convict.id)) continue;
    if (lapsed_.contains(note.convict.id) || !store_.is_about_to_convict(note.convict))
      write(key, {note.convict, note.epoch, liftings, true});
  }
}

// If other witnesses are enough, the new finding is only one write behind the fall of the old. That needs no alarm.
bool Lapses::has_lapsed(const Note& note) const {
  if (note.is_lifted || !store_.is_stored(note.ticket) || excluded_.is_convicted(note.convict.id)) return false;
  return lapsed_.contains(note.convict.id) || !store_.is_about_to_convict(note.convict);
}

bool Lapses::review() {
  settle();
  Lapsed now;
  for (const auto& [key, note] : notes_) {
    if (!has_lapsed(note)) continue;
    const auto known = lapsed_.find(note.convict.id);
    now[note.convict.id] =
        known != lapsed_.end() && known->second.routers[0] == note.convict
            ? known->second
            : Exclusion{Verdict::kConvicted, {note.convict}, note.epoch, store_.why_not_convicted(note.convict)};
  }
  const auto router_of = [](const auto& entry) { return entry.first; };
  const bool is_same = std::ranges::equal(now, lapsed_, {}, router_of, router_of);
  lapsed_ = std::move(now);
  return !is_same;
}

}  // namespace tallymesh::verdict
