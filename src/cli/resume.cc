// `tally resume`: the operator's word to a router that waits because no store is proven whole. See sync/history.h.
#include <fmt/chrono.h>
#include <fmt/format.h>

#include <thread>

#include "cli/commands.h"
#include "cli/incident/story.h"
#include "cli/output.h"
#include "cli/target.h"
#include "operator/bad_input.h"
#include "operator/mesh_file.h"

namespace tallymesh::cli {
namespace {

// For a router that has only just started, to meet its neighbours; and then for the order to take effect.
constexpr Duration kResumePatience = 5s;

constexpr std::string_view kUsualMeshFile = "mesh.yaml";

struct ResumeRequest {
  std::string router;
  std::string mesh_file;
  // Resumes a router that reaches no more than half of the mesh, which then seals and answers at once. Off, because the
  // larger side is probably running, with verdicts that this side lacks. Turn it on if the rest is down for good, or a
  // site must work by itself. See journal/decisions/whole-stores.md.
  bool despite_partition = false;
  bool is_dry_run = false;
};

// The first status that is `wanted`, or the last if none is in time.
pb::Status await_status(const incident::Contact& router, const std::function<bool(const pb::Status&)>& wanted) {
  const auto deadline = std::chrono::steady_clock::now() + kResumePatience;
  for (;; std::this_thread::sleep_for(100ms)) {
    pb::Status status = incident::status_in(router.client.status());
    if (wanted(status) || std::chrono::steady_clock::now() > deadline) return status;
  }
}

bool is_running(const pb::Status& status) { return status.state() == "running"; }

// A router that is running waits only for certificates, which might bear out its f. Until then it vouches for nobody.
std::string_view whom_it_tells(const pb::Status& running) {
  if (running.waits_for().empty()) return "and tells the routers that it reaches";
  return "but cannot vouch for others, as a missing router may have a higher max_compromised than any certificate "
         "here: until that one is back, each router that waits needs its own `tally resume`";
}

// How many routers the mesh file lists, if there is one. Certificates may have the size of an earlier mesh.
std::optional<size_t> listed_routers(const ResumeRequest& request, const std::string& router) {
  if (request.mesh_file.empty() && !std::filesystem::exists(kUsualMeshFile)) return std::nullopt;
  const std::filesystem::path file = request.mesh_file.empty() ? kUsualMeshFile : request.mesh_file;
  const std::vector<MeshRouter> routers = read_mesh_file(file);
  if (std::ranges::none_of(routers, [&](const MeshRouter& one) { return one.terms.name == router; }))
    throw BadInput(file, fmt::format("this does not list {}; name the file of its mesh with --size-from", router));
  return routers.size();
}

// What the operator answers for, so that a mistake shows.
void print_what_is_taken_on_trust(const pb::Status& status, bool is_size_known) {
  if (!status.waits_for().empty()) {
    const incident::Names missing(status.waits_for().begin(), status.waits_for().end());
    print_line(fmt::format("{} waits for {}.", status.name(), incident::in_words(missing, missing.size())));
  } else if (status.needs_resume_for_history() && !is_size_known) {
    print_line(fmt::format("By their certificates, the {} routers that {} reaches are the whole mesh.",
                           status.reachable_routers(), status.name()));
  }
  print_line(fmt::format("The mesh's time is {:%F %T} UTC.{}",
                         fmt::gmtime(static_cast<std::time_t>(status.mesh_time())),
                         status.needs_resume_for_clock()
                             ? " No synchronised clock of this host bears that out, so it takes your word. Each such "
                               "host needs its own, or `require_ntp: false`."
                             : ""));
}

void resume(const ResumeRequest& request, const Target& target) {
  const incident::Mesh mesh = target.whole_mesh();
  if (request.router.empty() && mesh.contacts().size() != 1) throw BadInput("name one router: tally resume ROUTER");
  const incident::Contact& router = request.router.empty() ? mesh.contacts()[0] : mesh.contact(request.router);
  const pb::Status before = await_status(router, [](const pb::Status& status) {
    const bool has_met_all = status.reachable_routers() > 1 && status.waits_for().empty();
    return is_running(status) ||
           (!status.is_resuming() && (has_met_all || status.uptime_s() > seconds(kResumePatience)));
  });
  if (is_running(before)) return print_line(fmt::format("{} is running: there is nothing to resume.", router.name));
  if (before.state() == "failed") throw ControlError(router.name + " cannot write its ledger; mend its disk first");
  const bool is_lab = !target.lab_folder().empty();
  const auto listed = is_lab ? mesh.contacts().size() : listed_routers(request, before.name());
  print_what_is_taken_on_trust(before, listed.has_value());
  if (request.is_dry_run) return;
  Json order{{"command", "resume"}, {"despite_partition", request.despite_partition}};
  if (listed) order["routers"] = *listed;
  try {
    router.client.call(order);
  } catch (const Unreachable&) {
    throw;
  } catch (const ControlError& refusal) {
    throw BadInput(fmt::format("{} is not resumed: {}", router.name, refusal.what()));
  }
  const pb::Status after = await_status(router, is_running);
  if (!is_running(after))
    throw ControlError(router.name + " has taken the order, but is not running yet; see `tally show neighbors`");
  print_line(fmt::format(
      "{} seals and answers again, {}.{}", router.name, whom_it_tells(after),
      before.waits_for().empty() ? "" : " Verdicts that only the others hold are missing until they are back."));
}

}  // namespace

void add_resume_command(CLI::App& app, int& /*status*/) {
  CLI::App* command = add_command(
      app, "resume", "Let a mesh that is new, or was down as a whole, begin to seal and answer", "tally resume");
  auto request = std::make_shared<ResumeRequest>();
  command->add_option("ROUTER", request->router, "Any one that is waiting; this host's own if it is left out");
  command
      ->add_option("--size-from", request->mesh_file,
                   "The latest mesh file, which shows whether it reaches most routers [./mesh.yaml, if there is one]")
      ->type_name("FILE")
      ->envname("TALLY_MESH");
  command->add_flag("--despite-partition", request->despite_partition,
                    "Even if it reaches no more than half of the mesh");
  command->add_flag("--dry-run", request->is_dry_run, "Only show the mesh's time, and who is missing");
  command->callback([request, target = add_target_to_change(*command)] { resume(*request, *target); });
}

}  // namespace tallymesh::cli
