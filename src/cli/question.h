// The one way by which a command that reads reaches the routers, and its answer the operator. The command says what it
// needs, and makes a reply of what was heard. The caveats, their keys in the JSON and the exit status are added here.
#pragma once

#include <CLI/CLI.hpp>

#include "cli/incident/briefing.h"
#include "cli/incident/coverage.h"

namespace tallymesh::cli {

struct Target;

struct Needs {
  enum class Signed : uint8_t { kNothing, kVerdicts, kLinks, kOrders };

  incident::Coverage::Of subject = incident::Coverage::Of::kMesh;
  Signed signed_for = Signed::kVerdicts;
  incident::Inquiry::Scope scope;
  bool names_everyone = false;  // the mesh's routers are looked up, also those that are not asked
  bool compares = false;        // so a router that may be behind has given no answer
  // One more question for each router that is believed. If it throws, that router has given no answer.
  std::function<Json(const incident::Contact&)> follow_up;
  std::string mesh_file;  // its routers are asked, unless options or the environment name others
  std::string keys;       // a folder with the operator's key, in place of the one at hand
};

struct Heard {
  const incident::Mesh& mesh;
  const incident::Accounts& accounts;
  incident::Coverage coverage;
  std::optional<pb::Status> map;                      // if links are signed for
  incident::Names everyone;                           // if `names_everyone`
  std::vector<incident::Answers::Answer> follow_ups;  // their replies
};

struct Reply {
  Json json = Json::object();
  std::function<void(bool is_complete)> print;  // it says "none" only of a complete answer
  bool is_no = false;                           // a check has failed
  bool is_prose = false;                        // so the signers are told in the text. Rows are for scripts too
};

class Question {
 public:
  enum class Options : uint8_t { kNone, kJson, kRouterAndJson };
  using Compose = std::function<Reply(Heard&)>;

  // Adds the options that choose the routers. `status` is the program's.
  Question(CLI::App& command, Options options, int& status);

  // Asks `router` only, if one is given. `compose` may throw BadInput, that something does not exist: that too takes a
  // complete answer.
  void answer(const Needs& needs, const Compose& compose, const std::string& router = "") const;
  // From the records of a finished run.
  void answer_from(const std::filesystem::path& run_folder, const Compose& compose) const;
  bool wants_json() const;
  // That of --router, or empty.
  const std::string& only_router() const;

 private:
  friend class StandingQuestion;
  void deliver(Heard& heard, const Compose& compose) const;

  std::shared_ptr<Target> target_;
  int* status_;
};

// For a command that goes on. It warns whenever its answers cease to be complete, and tells when they are again.
class StandingQuestion {
 public:
  explicit StandingQuestion(const Question& question);

  incident::Names routers() const { return briefing_.mesh().names(); }
  // Each router's events since the last call. Throws if none answers the first.
  std::vector<incident::Answers::Answer> read_on();
  void pass_over_the_past() { cursors_.pass_over_the_past(); }
  // Whether it is time to gather, even without news.
  bool is_due() const { return std::chrono::steady_clock::now() >= due_; }
  // Valid until the next call.
  const incident::Accounts& gather();

 private:
  struct State {
    bool is_complete = false;
    std::set<std::string> behind;  // routers that answer, but are cut off or have not caught up
  };

  incident::Briefing briefing_;
  incident::EventCursors cursors_;
  std::optional<std::set<std::string>> silent_;
  std::optional<State> told_;
  std::chrono::steady_clock::time_point due_;
};

// Throws BadInput, with a suggestion, unless the name is one of these.
void require_router(const std::string& name, const incident::Names& known);

// The names of a full status's routers.
incident::Names routers_on(const pb::Status& map);

}  // namespace tallymesh::cli
