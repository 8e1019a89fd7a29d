#include "lab/director.h"

#include <algorithm>

#include "scenario/records.h"

namespace tallymesh::lab {

std::optional<double> Director::started_at() const {
  if (facts_.started_at() == 0) return std::nullopt;
  return facts_.started_at();
}

bool Director::has_landed(double now) const {
  return started_at() && now > facts_.started_at() + seconds(setup_.scenario().duration + scenario::kTimeToLand);
}

void Director::learn(const pb::Facts& heard) {
  if (!started_at()) start_at(heard.started_at());
  for (const pb::Route& route : heard.routes()) learn(route);
  for (const pb::Decision& decision : heard.decisions()) {
    const bool in_scenario = decision.yaml().empty() && decision.id() < setup_.scenario().events.size();
    if (in_scenario && !is_decided(decision.id())) adopt(decision);
  }
}

void Director::learn(const pb::Route& route) {
  for (pb::Route& known : *facts_.mutable_routes()) {
    if (known.stream() != route.stream()) continue;
    if (route.since() > known.since()) known = route;
    return;
  }
  *facts_.add_routes() = route;
}

Cue Director::improvise(const std::string& yaml, double now) {
  const scenario::Event event = scenario::parse_event(yaml, setup_.scenario());
  const size_t id = setup_.scenario().events.size() + improvised_++;
  pb::Decision decision = decide(id, event, now + seconds(event.at.value_or(Duration::zero())));
  decision.set_yaml(yaml);
  return adopt(decision);
}

std::vector<Cue> Director::due(double now) {
  const std::vector<scenario::Event>& events = setup_.scenario().events;
  for (size_t id = 0; started_at() && !has_landed(now) && id < events.size(); ++id) {
    if (is_decided(id)) continue;
    if (const auto time = time_to_decide(events[id], now)) adopt(decide(id, events[id], *time));
  }
  std::vector<Cue> cues;
  while (!waiting_.empty() && waiting_.begin()->first <= now) {
    cues.push_back(std::move(waiting_.extract(waiting_.begin()).mapped()));
  }
  return cues;
}

bool Director::is_decided(size_t id) const {
  return std::ranges::any_of(facts_.decisions(), [&](const pb::Decision& decision) { return decision.id() == id; });
}

std::optional<double> Director::time_to_decide(const scenario::Event& event, double now) const {
  if (!event.at) return verdict_stored_ && now >= facts_.started_at() ? std::optional(now) : std::nullopt;
  const std::set<size_t> streams = streams_in(event);
  const bool mine =
      streams.empty() || setup_.host_of(setup_.scenario().traffic.streams[*streams.begin()].from) == host_;
  const double time = facts_.started_at() + seconds(*event.at) + (mine ? 0 : kPatienceSeconds);
  return now >= time ? std::optional(time) : std::nullopt;
}

pb::Decision Director::decide(size_t id, const scenario::Event& event, double time) const {
  pb::Decision decision;
  decision.set_id(id);
  decision.set_t(time);
  const std::set<size_t> streams = streams_in(event);
  for (const pb::Route& route : facts_.routes()) {
    if (streams.contains(route.stream())) *decision.add_routes() = route;
  }
  return decision;
}

Cue Director::adopt(const pb::Decision& decision) {
  pb::Cue message;
  *message.mutable_decision() = decision;
  message.set_begins(true);
  Cue begin(message, setup_.scenario());
  waiting_.emplace(begin.t, begin);
  if (begin.event.lasts) {
    message.set_begins(false);
    const Cue end(message, setup_.scenario());
    waiting_.emplace(end.t, end);
  }
  *facts_.add_decisions() = decision;
  return begin;
}

}  // namespace tallymesh::lab
