// What one simulated router has logged. Every router logs the same of each verdict, so events are shared until the end.
#pragma once

#include "scenario/records.h"
#include "sim/shared_work.h"

namespace tallymesh::sim {

class EventLog {
 public:
  void add(double t, const pb::Event& event) { events_.emplace_back(t, share(event)); }

  // The ids of the verdicts that it has stored.
  std::vector<std::string> stored() const {
    std::vector<std::string> ids;
    for (const auto& [t, event] : events_) {
      if (event->event() == "stored") ids.push_back(event->id());
    }
    return ids;
  }

  std::vector<scenario::EventRow> take() {
    std::vector<scenario::EventRow> rows;
    rows.reserve(events_.size());
    for (const auto& [t, event] : std::exchange(events_, {})) rows.push_back({t, *event});
    return rows;
  }

 private:
  std::vector<std::pair<double, Shared<pb::Event>>> events_;
};

}  // namespace tallymesh::sim
