// Reads each router's events once, across its restarts and the gaps in its memory.
#include <fmt/format.h>

#include "cli/incident/mesh.h"
#include "operator/json.h"

namespace tallymesh::incident {
namespace {

std::vector<pb::Spell> spells_in(const Json& dates) {
  std::vector<pb::Spell> spells;
  for (const Json& one : dates) {
    pb::Spell spell;
    if (!from_json(one, spell)) continue;
    spell.mutable_says()->set_event("excluded");
    if (is_sound(spell.says())) spells.push_back(std::move(spell));
  }
  return spells;
}

}  // namespace

EventCursors::EventCursors(const Mesh& mesh) {
  for (const Contact& contact : mesh.contacts()) cursors_[contact.name] = {};
}

Json EventCursors::read_on(const Contact& contact, std::vector<pb::Spell>* spells) {
  Cursor& cursor = cursors_.at(contact.name);
  const std::chrono::duration<double> age = std::chrono::steady_clock::now() - made_;
  const bool with_dates = spells != nullptr;
  Json reply = contact.client.events(cursor.next, with_dates);
  if (cursor.next != 0 && reply.at("boot") != cursor.boot) reply = contact.client.events(0, with_dates);
  if (with_dates) *spells = spells_in(reply.value("dates", Json::array()));
  Json events = Json::array();
  const uint64_t first_given = reply.at("next").get<uint64_t>() - reply.at("events").size();
  if (cursor.next != 0 && reply.at("boot") == cursor.boot && first_given > cursor.next) {
    pb::Event gap;
    gap.set_event(std::string(kMissed));
    gap.set_detail(fmt::format("it no longer has {} of its events from here on", first_given - cursor.next));
    events.push_back(event_json(gap, cursor.read_at));
  }
  const bool is_late = passes_over_the_past_ && cursor.boot.is_null();
  cursor = {reply.at("boot"), reply.at("next"), reply.value("now", 0.0)};
  const double made_at = cursor.read_at - age.count();
  for (const Json& line : reply.at("events")) {
    pb::Event event;
    if (from_json(line, event) && is_sound(event) && !(is_late && line.at("t") < made_at))
      events.push_back(event_json(event, line.at("t")));
  }
  return events;
}

}  // namespace tallymesh::incident
