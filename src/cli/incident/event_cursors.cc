// Reads each router's events once, across its restarts and the gaps in its memory.
#include <fmt/format.h>

#include "cli/incident/mesh.h"
#include "operator/json.h"

namespace tallymesh::incident {

EventCursors::EventCursors(const Mesh& mesh) {
  for (const Contact& contact : mesh.contacts()) cursors_[contact.name] = {};
}

Json EventCursors::read_on(const Contact& contact, std::optional<double> earlier_after) {
  Cursor& cursor = cursors_.at(contact.name);
  const std::chrono::duration<double> age = std::chrono::steady_clock::now() - made_;
  Json reply = contact.client.events(cursor.next);
  if (cursor.next != 0 && reply.at("boot") != cursor.boot) reply = contact.client.events(0);
  const double steps_s = reply.value("steps_s", 0.0);
  const bool is_redated = cursor.next != 0 && steps_s != cursor.steps_s;
  cursor.read_at += steps_s - cursor.steps_s;
  Json events = Json::array();
  const uint64_t first_given = reply.at("next").get<uint64_t>() - reply.at("events").size();
  if (cursor.next != 0 && reply.at("boot") == cursor.boot && first_given > cursor.next) {
    pb::Event gap;
    gap.set_event(std::string(kMissed));
    gap.set_detail(fmt::format("it no longer has {} of its events from here on", first_given - cursor.next));
    events.push_back(event_json(gap, cursor.read_at));
    earlier_after = cursor.read_at;
    reply = contact.client.events(0);
  }
  const bool is_late = passes_over_the_past_ && cursor.boot.is_null();
  cursor = {reply.at("boot"), reply.at("next"), reply.value("now", 0.0), steps_s, is_redated};
  const double made_at = cursor.read_at - age.count();
  const auto add = [&](const Json& line) {
    pb::Event event;
    if (from_json(line, event) && is_sound(event) && !(is_late && line.at("t") < made_at))
      events.push_back(event_json(event, line.at("t")));
  };
  for (const Json& line : reply["earlier"]) {
    if (earlier_after && line.at("t") > *earlier_after) add(line);
  }
  for (const Json& line : reply.at("events")) add(line);
  return events;
}

bool EventCursors::rewind_if_redated(const Contact& contact) {
  Cursor& cursor = cursors_.at(contact.name);
  if (!cursor.is_redated) return false;
  cursor = {};
  return true;
}

}  // namespace tallymesh::incident
