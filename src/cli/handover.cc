#include "cli/handover.h"

#include <fmt/format.h>

#include "cli/incident/story.h"
#include "cli/output.h"

namespace tallymesh::cli {

Json Handover::json() const {
  const auto or_null = [](const std::string& text) { return text.empty() ? Json() : Json(text); };
  return {{"router", or_null(router)}, {"generation", generation == 0 ? Json() : Json(generation)},
          {"file", or_null(file)},     {"taken_by", answers.routers()},
          {"silent", answers.silent},  {"not_confirmed", reach.missing_json()},
          {"was_known", was_known},    {"router_folder", or_null(router_folder)}};
}

std::string takers_text(const incident::Answers& all) {
  return fmt::format("{} of {} routers took the pardon, and pass it on.", all.answers.size(),
                     all.answers.size() + all.silent.size());
}

void print_handover(const Handover& done) {
  if (done.was_known) {
    return print_line(fmt::format(
        "{} was handed over before, and changes nothing now: any key of {} of generation {} or later stays alive.",
        done.file.string(), done.router, done.generation));
  }
  print_line(fmt::format("{} is pardoned: {}its old key is dead, and so is all evidence that names it. {}", done.router,
                         done.reach.is_whole() ? "" : "where that has arrived, ", takers_text(done.answers)));
}

void print_next_steps(const Handover& done) {
  if (!done.upheld.empty()) print_line("It upholds the conviction of " + incident::in_words(done.upheld) + ".");
  if (done.router_folder.empty()) return;
  print_line(fmt::format("It rejoins with its new key: copy the files in {} to it, and restart tallyd there.",
                         done.router_folder.string()));
}

}  // namespace tallymesh::cli
