// `tally diff`: which routers run other files than `tally keygen` gives for a mesh file. A router is judged by its own
// answer alone, given under a name that it has proved, so a liar can misstate no files but its own.
#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/incident/story.h"
#include "cli/output.h"
#include "cli/question.h"
#include "operator/bad_input.h"
#include "operator/keygen.h"
#include "operator/running_files.h"

namespace tallymesh::cli {
namespace {

// Of one router, which may be a liar.
constexpr size_t kMostDifferences = 32;
constexpr size_t kMostValues = 8;
constexpr size_t kLongestValue = 200;

struct DiffRequest {
  std::string mesh_file;
  std::string keys = "mesh";
};

struct WantedFiles {
  std::map<std::string, MeshRouter> routers;
  std::set<std::string> unwritten;  // keygen has yet to write their files, or to name them
};

WantedFiles wanted_files(const DiffRequest& request) {
  if (!std::filesystem::is_directory(std::filesystem::path(request.keys) / "routers"))
    throw BadInput(request.keys, "this is not the folder that `tally keygen` wrote; name that with --keys");
  Rehearsal rehearsal = rehearse_keygen(request.mesh_file, request.keys);
  WantedFiles wanted;
  wanted.unwritten.insert(rehearsal.result.created.begin(), rehearsal.result.created.end());
  wanted.unwritten.insert(rehearsal.result.updated.begin(), rehearsal.result.updated.end());
  for (MeshRouter& router : rehearsal.routers) {
    const std::string name = router.terms.name;
    wanted.routers.emplace(name, std::move(router));
  }
  return wanted;
}

Json first_values(const std::vector<std::string>& values) {
  Json first = Json::array();
  for (size_t i = 0; i < std::min(values.size(), kMostValues); ++i) first.push_back(values[i].substr(0, kLongestValue));
  if (values.size() > kMostValues) first.push_back(fmt::format("and {} more", values.size() - kMostValues));
  return first;
}

Json diff_row(const std::string& router, std::string_view state) {
  return {{"router", router}, {"state", state}, {"differences", Json::array()}, {"more_differences", 0}};
}

Json ask_for_files(const WantedFiles& wanted, const incident::Contact& router) {
  if (router.name == router.path) throw ControlError(router.path + " has not proved which router it is");
  const auto entry = wanted.routers.find(router.name);
  if (entry == wanted.routers.end()) return diff_row(router.name, "unlisted");
  const auto differences = compare_files(router.client.call({{"command", "files"}}), entry->second);
  Json row = diff_row(router.name, differences.empty() ? "equal" : "differs");
  const size_t shown = std::min(differences.size(), kMostDifferences);
  for (const FileDifference& one : std::span(differences).first(shown)) {
    row["differences"].push_back({{"file", one.file},
                                  {"item", one.item.substr(0, kLongestValue)},
                                  {"runs", first_values(one.runs)},
                                  {"wanted", first_values(one.wanted)}});
  }
  row["more_differences"] = differences.size() - shown;
  return row;
}

Table table_of_differences(const Json& routers) {
  Table table{.columns = {"router", "file", "item", "runs", "wanted"}};
  for (const Json& router : routers) {
    for (const Json& difference : router.at("differences"))
      table.rows.emplace_back(difference)["router"] = router.at("router");
    if (const size_t more = router.at("more_differences"); more > 0)
      table.rows.push_back({{"router", router.at("router")}, {"item", fmt::format("and {} more", more)}});
  }
  return table;
}

void print_diff(const Json& answer, const std::string& mesh_file) {
  if (const Table table = table_of_differences(answer.at("routers")); !table.rows.empty()) {
    print_table(table);
    print_line("");
  }
  print_line(fmt::format("{} of {} routers run the files of {}.", answer.at("equal").size(),
                         answer.at("routers").size(), mesh_file));
  const auto tell = [&](const char* list, std::string_view label, std::string_view meaning) {
    const incident::Names names = answer.at(list);
    if (!names.empty()) print_paragraph(label, fmt::format("{}: {}", fmt::join(names, " "), meaning));
  };
  tell("unwritten", "Not written", "run `tally keygen` first.");
  tell("differs", "Differs", "copy the files to each, and reload it; restart it if the reload says so.");
  tell("unlisted", "Unlisted", "running, but not in the mesh file.");
  tell("unknown", "Unknown", "not asked, or no answer that counts.");
}

Reply diff(const WantedFiles& wanted, const std::string& mesh_file, const std::string& only, Heard& heard) {
  std::map<std::string, Json> rows;
  for (const auto& entry : wanted.routers) {
    if (only.empty() || entry.first == only) rows[entry.first] = diff_row(entry.first, "unknown");
  }
  for (const auto& [router, row] : heard.follow_ups) rows[router] = row;
  Json answer;
  for (const char* list : {"routers", "equal", "differs", "unlisted", "unknown", "unwritten"})
    answer[list] = Json::array();
  for (const auto& [router, row] : rows) {
    answer["routers"].push_back(row);
    answer[row.at("state").get<std::string>()].push_back(router);
    if (wanted.unwritten.contains(router)) answer["unwritten"].push_back(router);
  }
  heard.coverage.add_unknown(answer.at("unknown").size());
  return {.json = answer,
          .print = [=](bool) { print_diff(answer, mesh_file); },
          .is_no = answer.at("equal").size() < rows.size()};
}

void ask_for_diff(const DiffRequest& request, const Question& question) {
  const WantedFiles wanted = wanted_files(request);
  const Needs needs{.subject = incident::Coverage::Of::kEachRouter,
                    .signed_for = Needs::Signed::kNothing,
                    .scope = {.needs_ledger = false, .needs_history = false},
                    .follow_up = [&](const incident::Contact& router) { return ask_for_files(wanted, router); },
                    .mesh_file = request.mesh_file,
                    .keys = request.keys};
  question.answer(needs, [&](Heard& heard) { return diff(wanted, request.mesh_file, question.only_router(), heard); });
}

}  // namespace

void add_diff_command(CLI::App& app, int& status) {
  CLI::App* command =
      add_command(app, "diff", "Ask which routers run other files than a mesh file gives them; exit status 1 if any",
                  "tally diff mesh.yaml --keys mesh");
  auto request = std::make_shared<DiffRequest>();
  command->add_option("FILE", request->mesh_file, "The mesh file. Its routers are asked, unless others are named")
      ->required();
  command->add_option("--keys", request->keys, "The folder that `tally keygen` wrote; it needs no private key")
      ->type_name("DIR")
      ->envname("TALLY_KEYS")
      ->capture_default_str();
  command->callback([request, question = Question(*command, Question::Options::kRouterAndJson, status)] {
    ask_for_diff(*request, question);
  });
}

}  // namespace tallymesh::cli
