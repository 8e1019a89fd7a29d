#include "verdict/lapses.h"

#include <fmt/format.h>

#include <sstream>

namespace tallymesh::verdict {
namespace {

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

void Lapses::load(const std::map<std::string, std::string>& stored) {
  for (auto at = stored.lower_bound(prefix_); at != stored.end() && at->first.starts_with(prefix_); ++at) {
    if (at->second != with_checksum(at->second.substr(0, at->second.rfind(' ')))) continue;
    Note note;
    uint32_t id = 0;
    std::istringstream fields(at->second);
    fields >> id >> note.convict.generation >> note.epoch >> note.liftings >> note.convict.name;
    if (!fields || !wire::is_router_id(id)) continue;
    note.convict.id = wire::router_id(id);
    notes_.emplace(at->first, std::move(note));
  }
}

void Lapses::note(const Record& record) {
  if (!record.convicts_by_witnesses()) return;
  const Record::Party& convict = record.parties[0];
  const std::string key = fmt::format("{}{}.{}", prefix_, number(convict.id), convict.generation);
  if (notes_.contains(key)) return;
  Note& note = notes_[key] = {convict, record.epoch, excluded_.liftings_of(convict)};
  note.ticket =
      store_.store_note(key, with_checksum(fmt::format("{} {} {} {} {}", number(convict.id), convict.generation,
                                                       note.epoch, note.liftings, convict.name)));
}

// A pardon that upholds the conviction needs no rule here: it brings the conviction back.
bool Lapses::is_settled(const Note& note) const {
  if (excluded_.is_dead_key(note.convict.id, note.convict.generation)) return true;
  return !excluded_.is_convicted(note.convict.id) && excluded_.liftings_of(note.convict) > note.liftings;
}

// If other witnesses are enough, the new finding is only one write behind the fall of the old. That needs no alarm.
bool Lapses::has_lapsed(const Note& note) const {
  if (!store_.is_stored(note.ticket) || excluded_.is_convicted(note.convict.id)) return false;
  return lapsed_.contains(note.convict.id) || !store_.is_about_to_convict(note.convict);
}

bool Lapses::review() {
  std::erase_if(notes_, [&](const auto& entry) {
    if (!is_settled(entry.second)) return false;
    store_.store_note(entry.first, "");
    return true;
  });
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
