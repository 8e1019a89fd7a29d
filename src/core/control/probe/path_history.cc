#include "control/probe/path_history.h"

#include <map>

namespace tallymesh::probe {
namespace {

// What the later rounds say of a port, for as long as it keeps one path.
struct Stay {
  Path path;
  int64_t traced_ms = 0;
  bool has_ended = false;
};

}  // namespace

std::vector<std::vector<PathIs>> path_history(std::span<const Round> rounds) {
  std::vector<std::vector<PathIs>> history(rounds.size());
  std::map<uint32_t, Stay> stays;  // by the port's number
  for (size_t place = rounds.size(); place-- > 0;) {
    const pb::ProbesSent& sent = rounds[place].sent;
    const auto end_ms = static_cast<int64_t>(sent.from_ms() + sent.lasted_ms());
    history[place].assign(sent.ports_size(), PathIs::kUnknown);
    for (int port = 0; port < sent.ports_size(); ++port) {
      const std::optional<Path> path = path_of(sent, port);
      if (!path) continue;
      Stay& stay = stays.try_emplace(sent.ports(port), Stay{*path}).first->second;
      if (stay.path != *path) stay = {.path = *path, .has_ended = true};
      if (!stay.has_ended) history[place][port] = PathIs::kUnconfirmed;
      if (stay.traced_ms > end_ms) history[place][port] = PathIs::kConfirmed;
      if (port < sent.traced_s_ago_size())
        stay.traced_ms = std::max(stay.traced_ms, end_ms - 1000 * int64_t{sent.traced_s_ago(port)});
    }
  }
  return history;
}

}  // namespace tallymesh::probe
