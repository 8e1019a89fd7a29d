// `tally drain`: moves traffic off a router or a link before planned work, and waits until it has left.
#include <fmt/format.h>

#include <thread>

#include "base/limits.h"
#include "cli/commands.h"
#include "cli/durations.h"
#include "cli/output.h"
#include "cli/target.h"
#include "operator/bad_input.h"

namespace tallymesh::cli {
namespace {

constexpr Duration kLeastQuiet = limits::kDrainNotice + 500ms;
constexpr Duration kMostQuiet = 2min;  // whatever the router says
constexpr Duration kTimeToStore = 5s;
constexpr Duration kBetweenLooks = 100ms;

struct DrainRequest {
  std::string router;
  std::string neighbor;
  bool undo = false;
  bool keep = false;
  bool wait = false;
  bool json = false;
  uint32_t timeout_s = 30;
};

double idle_seconds(const pb::Status& status, const std::string& neighbor) {
  if (neighbor.empty() && status.drained()) return status.drained_idle_s();
  const auto link = std::ranges::find(status.neighbors(), neighbor, &pb::Neighbor::name);
  if (link == status.neighbors().end())
    throw ControlError("the drain has ended meanwhile, by a restart or by another command");
  return link->drained_idle_s();
}

bool traffic_leaves(const incident::Contact& router, const DrainRequest& request) {
  pb::Status status = incident::status_in(router.client.status());
  const double quiet_s = std::fmin(std::fmax(status.drain_settles_s(), seconds(kLeastQuiet)), seconds(kMostQuiet));
  const auto deadline = std::chrono::steady_clock::now() + (request.timeout_s + quiet_s) * 1s;
  for (; idle_seconds(status, request.neighbor) < quiet_s; status = incident::status_in(router.client.status())) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(kBetweenLooks);
  }
  return true;
}

void give_drain(const incident::Contact& router, const DrainRequest& request) {
  router.client.status();  // a router that is paused would obey when it resumes, so it is told nothing
  try {
    router.client.call(
        {{"command", "drain"}, {"drained", !request.undo}, {"neighbor", request.neighbor}, {"keep", request.keep}});
  } catch (const Unreachable& error) {
    throw Unreachable(fmt::format("{} has not confirmed the order, but may yet obey it; see `tally show status` ({})",
                                  router.name, error.what()));
  }
}

// With fewer than f + 1, or all, liars could keep it back, and a router with a new key would not believe it.
bool enough_neighbors_store_it(const incident::Contact& router) {
  for (const auto deadline = std::chrono::steady_clock::now() + kTimeToStore;
       std::chrono::steady_clock::now() < deadline; std::this_thread::sleep_for(kBetweenLooks)) {
    const pb::Status status = incident::status_in(router.client.status());
    const auto needed = std::min<int64_t>(status.max_compromised() + 1L, status.neighbors_size());
    if (status.drains_stored_by_size() >= needed) return true;
  }
  return false;
}

void print_drain(const std::string& router, const DrainRequest& request) {
  const bool is_link = !request.neighbor.empty();
  const std::string subject = is_link ? fmt::format("The link {} - {}", router, request.neighbor) : router;
  if (request.undo) {
    print_line(subject + (is_link ? " is no longer drained at this end." : " carries transit traffic again."));
  } else {
    print_line(fmt::format("{} is drained: {}traffic is leaving it. To undo: tally drain {}{} --undo", subject,
                           is_link ? "" : "transit ", router, is_link ? " --link " + request.neighbor : ""));
  }
  std::fflush(stdout);
}

bool await_quiet(const incident::Contact& router, const DrainRequest& request) {
  const bool has_left = traffic_leaves(router, request);
  if (has_left && !request.json) print_line("The traffic has left.");
  if (!has_left) {
    print_warning(fmt::format("traffic still crosses it after {}, and may have no other way; it stays drained",
                              duration_text(request.timeout_s)));
  }
  return has_left;
}

ExitStatus drain(const DrainRequest& request, const Target& target) {
  const incident::Mesh mesh = target.whole_mesh();
  if (request.router.empty() && mesh.contacts().size() != 1) throw BadInput("name the router: tally drain ROUTER");
  const incident::Contact& router = request.router.empty() ? mesh.contacts()[0] : mesh.contact(request.router);
  give_drain(router, request);
  if (!request.json) print_drain(router.name, request);
  const bool is_link = !request.neighbor.empty();
  const bool lasts = request.keep || request.undo || is_link;
  const bool still_crosses = request.wait && !await_quiet(router, request);
  const bool may_be_lost = lasts && !enough_neighbors_store_it(router);
  if (may_be_lost) {
    print_warning(
        fmt::format("too few neighbours have stored this yet, so it could be lost with the disk of {}", router.name));
  }
  if (request.json) {
    print_json({{"router", router.name},
                {"link", is_link ? Json(request.neighbor) : Json()},
                {"drained", !request.undo},
                {"traffic_has_left", request.wait ? Json(!still_crosses) : Json()},
                {"stored_by_neighbors", lasts ? Json(!may_be_lost) : Json()}});
  }
  return still_crosses ? kCheckFailed : may_be_lost ? kRunFailed : kSuccess;
}

}  // namespace

void add_drain_command(CLI::App& app, int& status) {
  CLI::App* command = add_command(app, "drain", "Move transit traffic off a router or a link, as before maintenance",
                                  "tally drain denver --wait");
  auto request = std::make_shared<DrainRequest>();
  command->add_option("ROUTER", request->router, "Needed only where several are within reach");
  command->add_option("--link", request->neighbor, "Only its link to this neighbour, until --undo")
      ->type_name("NEIGHBOUR")
      ->check([](const std::string& name) { return name.empty() ? "name the neighbour" : ""; });
  auto* undo = command->add_flag("--undo", request->undo, "Let traffic come back");
  command->add_flag("--keep", request->keep, "Stay drained through restarts, until --undo")->excludes(undo);
  auto* wait = command->add_flag("--wait", request->wait, "Return once the traffic has left; status 1 if it does not");
  add_duration(*command, "--timeout", request->timeout_s, "For --wait [30s]")->needs(wait->excludes(undo));
  command->add_flag("--json", request->json, "Print JSON");
  command->callback([request, &status, target = add_target_to_change(*command)] { status = drain(*request, *target); });
}

}  // namespace tallymesh::cli
