#include "daemon/verdict_events.h"

#include <fstream>

#include "operator/files.h"

namespace tallymesh {
namespace {

constexpr size_t kMostVerdictEvents = 1024;

bool dates_a_verdict(const pb::Event& event) { return !event.verdict().empty() && event.verdict() != "congested"; }

int gravity_of(const pb::Event& event) {
  return event.verdict() == "convicted" ? 2 : event.verdict() == "accused" ? 1 : 0;
}

}  // namespace

VerdictEvents::VerdictEvents(std::filesystem::path file) : file_(std::move(file)), kept_(read()) {}

VerdictEvents::Entries VerdictEvents::read() const {
  Entries entries;
  for (const Json& line : read_json_lines(file_)) {
    pb::Event event;
    if (line.value("t", Json()).is_number() && from_json(line, event)) keep(entries, {event, line["t"]});
  }
  return entries;
}

void VerdictEvents::keep(Entries& entries, Entry entry) {
  if (gravity_of(entry.event) == 0) {
    std::erase_if(entries, [&](const Entry& old) { return old.event.id() == entry.event.id(); });
    if (entry.event.event() == "readmitted") return;
  }
  entries.push_back(std::move(entry));
  if (entries.size() > kMostVerdictEvents)
    entries.erase(std::ranges::min_element(entries, {}, [](const Entry& one) { return gravity_of(one.event); }));
}

void VerdictEvents::remember(const pb::Event& event, double t, uint64_t number) {
  if (dates_a_verdict(event)) keep(kept_, {event, t, number});
}

// After a start or a failure, the file may end in half a line.
void VerdictEvents::write(const pb::Event& event, double t) try {
  if (!dates_a_verdict(event) || file_.empty()) return;
  if (lines_to_spare_ == 0) {
    std::string lines;
    for (const Entry& old : read()) lines += event_line(old.event, old.t);
    write_file(file_, lines, {.durable = !lines.empty()});
    lines_to_spare_ = kMostVerdictEvents;
  }
  std::ofstream file(file_, std::ios::app);
  file << event_line(event, t) << std::flush;
  lines_to_spare_ = file ? lines_to_spare_ - 1 : 0;
} catch (const std::system_error&) {
  lines_to_spare_ = 0;
}

Json VerdictEvents::up_to(uint64_t number) const {
  Json events = Json::array();
  for (const Entry& entry : kept_) {
    if (entry.number <= number) events.push_back(event_json(entry.event, entry.t));
  }
  return events;
}

}  // namespace tallymesh
