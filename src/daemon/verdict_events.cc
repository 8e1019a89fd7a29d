#include "daemon/verdict_events.h"

#include <asio/post.hpp>
#include <asio/use_future.hpp>
#include <fstream>
#include <sstream>

#include "operator/files.h"

namespace tallymesh {
namespace {

constexpr size_t kMostVerdictEvents = 1024;
constexpr size_t kMostWaitingVerdictEvents = 16384;  // for a disk that hangs

bool dates_a_verdict(const pb::Event& event) { return !event.verdict().empty() && event.verdict() != "congested"; }

int gravity_of(const pb::Event& event) {
  return event.verdict() == "convicted" ? 2 : event.verdict() == "accused" ? 1 : 0;
}

std::string stored_line(const pb::Event& event, double t, std::optional<double> given) {
  if (!given || *given == t) return event_line(event, t);
  Json json = event_json(event, t);
  json["given"] = *given;
  return json_line(json);
}

}  // namespace

VerdictEvents::VerdictEvents(std::filesystem::path file) : file_(std::move(file)) {
  for (const Json& line : json_lines_in(std::istringstream(read_file_or_nothing(file_)))) {
    pb::Event event;
    if (!line.value("t", Json()).is_number() || !from_json(line, event)) continue;
    const double given = line.value("given", Json()).is_number() ? line["given"] : line["t"];
    keep(kept_, {.event = event, .date = {line["t"], given}, .is_earlier = true});
  }
  for_file_ = kept_;
}

VerdictEvents::~VerdictEvents() { writer_.join(); }

void VerdictEvents::keep(Entries& entries, Entry entry) {
  if (gravity_of(entry.event) == 0) {
    std::erase_if(entries, [&](const Entry& old) { return old.event.id() == entry.event.id(); });
    if (entry.event.event() == "readmitted") return;
  }
  entries.push_back(std::move(entry));
  if (entries.size() > kMostVerdictEvents)
    entries.erase(std::ranges::min_element(entries, {}, [](const Entry& one) { return gravity_of(one.event); }));
}

void VerdictEvents::remember(const pb::Event& event, Date date, uint64_t number) {
  if (dates_a_verdict(event)) keep(kept_, {event, date, number});
}

void VerdictEvents::write(const pb::Event& event, Date date) {
  if (!dates_a_verdict(event) || file_.empty()) return;
  const std::lock_guard lock(mutex_);
  if (waiting_.empty()) asio::post(writer_, [this] { write_what_waits(); });
  if (waiting_.size() < kMostWaitingVerdictEvents) waiting_.push_back({event, date});
}

void VerdictEvents::flush() { asio::post(writer_, asio::use_future).wait(); }

// Most steps only put right the clock that this start began with. The earlier events move only if they would else come
// to lie after it.
void VerdictEvents::on_step(double by, double started) {
  double latest = 0;
  for (const Entry& entry : kept_) latest = std::max(latest, entry.is_earlier ? entry.date.t : 0);
  started_ = started;
  const std::lock_guard lock(mutex_);
  steps_.own += by;
  if (steps_.earlier || (started < latest && latest <= started - by)) steps_.earlier = steps_.earlier.value_or(0) + by;
  if (!file_.empty() && !kept_.empty()) asio::post(writer_, [this] { write_what_waits(); });
}

std::pair<VerdictEvents::Entries, VerdictEvents::Steps> VerdictEvents::take_what_waits() {
  const std::lock_guard lock(mutex_);
  return {std::exchange(waiting_, {}), steps_};
}

// After a start or a failure the file is written anew, as it may lack events, or end in half a line.
void VerdictEvents::write_what_waits() try {
  const auto [news, steps] = take_what_waits();
  const bool have_moved = std::exchange(steps_in_file_, steps) != steps;
  if (news.empty() && !have_moved) return;
  const bool has_older = !for_file_.empty();
  for (const Entry& entry : news) keep(for_file_, entry);
  const bool appends = !have_moved && news.size() <= lines_to_spare_;
  std::string lines;
  for (const Entry& entry : appends ? news : for_file_)
    lines += stored_line(entry.event, steps.date_of(entry), entry.date.given);
  if (appends) {
    std::ofstream file(file_, std::ios::app);
    file << lines << std::flush;
    lines_to_spare_ = file ? lines_to_spare_ - news.size() : 0;
  } else {
    write_file(file_, lines, {.durable = has_older});
    lines_to_spare_ = kMostVerdictEvents;
  }
} catch (const std::exception&) {
  lines_to_spare_ = 0;
}

std::set<std::string_view> VerdictEvents::in_force() const {
  std::set<std::string_view> ids;
  for (const Entry& entry : kept_) {
    if (entry.event.event() == "readmitted") ids.erase(entry.event.id());
    if (entry.event.event() == "excluded" && entry.event.epoch() == 0)
      ids.insert(entry.event.id());  // else found later
  }
  return ids;
}

// The given date yields only where it cannot be right: after this start, or on the wrong side of its verdict's other
// end.
double VerdictEvents::shown_date(const Entries::const_iterator& entry) const {
  const double moved = steps_.date_of(*entry);
  const double given = entry->date.given.value_or(moved);
  if (!entry->is_earlier || given == moved || given > started_) return moved;
  const auto is_other_end = [&](const Entry& other) {
    return other.event.id() == entry->event.id() && other.event.event() != entry->event.event();
  };
  if (entry->event.event() == "readmitted") {
    const auto begin = std::find_if(std::make_reverse_iterator(entry), kept_.rend(), is_other_end);
    return begin != kept_.rend() && given < shown_date(std::prev(begin.base())) ? moved : given;
  }
  const auto end = std::find_if(entry, kept_.end(), is_other_end);
  return end != kept_.end() && given > std::max(steps_.date_of(*end), end->date.given.value_or(0)) ? moved : given;
}

Json VerdictEvents::up_to(uint64_t number) const {
  Json events = Json::array();
  for (auto entry = kept_.begin(); entry != kept_.end(); ++entry) {
    if (entry->number <= number) events.push_back(event_json(entry->event, shown_date(entry)));
  }
  return events;
}

}  // namespace tallymesh
