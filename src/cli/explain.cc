// `tally explain`: for someone who has just been paged. Who is bad, how sure that is, whom it hurt, where traffic went.
#include <fmt/format.h>

#include <set>

#include "cli/commands.h"
#include "cli/output.h"
#include "cli/target.h"
#include "incident/story.h"

namespace tallymesh::cli {
namespace {

using incident::Accounts;
using incident::in_words;
using incident::Names;
using incident::Story;

constexpr size_t kMostRoutesTold = 5;
constexpr size_t kMostAccusationsTold = 4;

struct Request {
  std::string router;
  std::string run;
};

struct Explanation {
  std::vector<Story> stories;
  Names not_heard;
};

std::string damage_text(const pb::Harm& harm) {
  Names parts;
  for (const auto& [count, what] : {std::pair{harm.dropped(), "dropped"},
                                    {harm.altered(), "altered"},
                                    {harm.invented(), "invented"},
                                    {harm.duplicated(), "duplicated"}}) {
    if (count > 0) parts.push_back(fmt::format("{} {}", count, what));
  }
  return in_words(parts);
}

void print_harm(const Story& story) {
  if (story.harm.empty())
    return print_paragraph("Hurt", "No ingress that was heard reports unexplained damage on a route through it.");
  Names customers;
  for (const pb::Harm& harm : story.harm) {
    if (std::ranges::count(customers, harm.customer()) == 0) customers.push_back(harm.customer());
  }
  print_paragraph(
      "Hurt", fmt::format("{} {}.", customers.size() == 1 ? "The customer" : "The customers", in_words(customers, 12)));
  for (const pb::Harm& harm : std::span(story.harm).first(std::min(story.harm.size(), kMostRoutesTold))) {
    print_paragraph("", fmt::format("{}: {}, from {} for {:.1f} s", harm.customer(), damage_text(harm),
                                    clock_text(harm.first_at()), harm.last_at() - harm.first_at()));
    print_paragraph("", "  old path  " + route_text(harm.routers()));
    print_paragraph("", "  path now  " + route_text(harm.new_route()));
  }
  if (story.harm.size() > kMostRoutesTold) {
    print_paragraph("", fmt::format("--json has {} more, with less damage.", story.harm.size() - kMostRoutesTold));
  }
}

void print_evidence(const Story& story) {
  std::string_view label = "Evidence";
  for (const Names& statements :
       std::span(story.testimony).first(std::min(story.testimony.size(), kMostAccusationsTold))) {
    for (const std::string& words : statements)
      print_paragraph(std::exchange(label, ""), (&words == &statements[0] ? "" : "  But ") + words);
  }
  if (story.testimony.size() > kMostAccusationsTold) {
    print_paragraph("", fmt::format("There are {} more accusations.", story.testimony.size() - kMostAccusationsTold));
  }
  if (!story.check.empty()) print_line("Verify it     " + story.check);
}

std::string consequence(const Story& story, const Accounts& accounts) {
  const auto observes = [](const incident::Account& account) {
    return account.status && account.status->observe_only();
  };
  if (std::ranges::any_of(accounts.heard, observes))
    return "Routers in observe-only mode still send traffic through it.";
  if (story.verdict == "convicted") return "No transit traffic crosses it.";
  return story.verdict == "accused" ? "No traffic crosses it." : "It is used only where there is no other path.";
}

std::string next_step(const Story& story) {
  if (story.verdict == "lossy")
    return "Check the wire and both ends. The verdict ends by itself after a clean probation.";
  if (story.verdict == "accused") return "Inspect both routers. Reinstall the one at fault, then `tally pardon` it.";
  return fmt::format("Verify the evidence, reinstall {0}, then run `tally pardon {0}`.", story.routers[0]);
}

void print_story(const Story& story, const Accounts& accounts) {
  std::string subject = story.subject();
  if (story.routers.size() > 1) subject[0] = 'T';
  if (story.until) {
    return print_line(fmt::format("{} was {} from {} until {}.", subject, story.verdict, clock_text(story.from),
                                  clock_text(*story.until)));
  }
  print_line(fmt::format("{} is {}. {}", subject, story.verdict, consequence(story, accounts)));
  print_line("");
  if (story.doubtful) print_paragraph("Careful", doubt_about(story, accounts));
  print_paragraph("Since",
                  fmt::format("{}. Held by {} of the {} routers heard, the last {:.2f} s after the first.",
                              clock_text(story.from), story.holders, accounts.witnesses(), story.spread - story.from));
  print_paragraph("Proven", story.proven);
  print_paragraph("Not proven", story.suspected);
  print_harm(story);
  print_evidence(story);
  print_paragraph("Next", next_step(story));
  print_line("");
}

Explanation explain(const std::string& router, const Accounts& accounts, const Names& everyone) {
  if (!router.empty()) require_router(router, everyone);
  Explanation explanation{incident::verdicts_in(accounts), everyone};
  std::erase_if(explanation.stories, [&](const Story& story) { return !router.empty() && !story.names(router); });
  for (Story& story : explanation.stories) incident::tell(story, accounts);
  for (const incident::Account& account : accounts.heard) {
    if (account.status) std::erase(explanation.not_heard, account.name);
  }
  for (const std::string& convicted : accounts.set_aside) std::erase(explanation.not_heard, convicted);
  return explanation;
}

void print(const Explanation& explanation, const std::string& router, const Accounts& accounts) {
  if (std::ranges::all_of(explanation.stories, [](const Story& story) { return story.until.has_value(); })) {
    print_line(router.empty() ? "No verdict is in force."
                              : fmt::format("No verdict names {} or any of its links.", router));
  }
  for (const Story& story : explanation.stories) print_story(story, accounts);
  if (!explanation.not_heard.empty()) {
    print_paragraph("Not heard",
                    in_words(explanation.not_heard) +
                        ". Only an ingress knows whom it hurt, so harm to traffic that enters there is missing here.");
  }
}

Json json_of(const Explanation& explanation, const Accounts& accounts) {
  Json verdicts = Json::array();
  for (const Story& story : explanation.stories) verdicts.push_back(incident::story_json(story));
  return {{"verdicts", verdicts}, {"witnesses", accounts.witnesses()}, {"not_heard", explanation.not_heard}};
}

void answer(const Request& request, const Target& target, const Accounts& accounts, const Names& everyone) {
  const Explanation explanation = explain(request.router, accounts, everyone);
  target.json ? print_json(json_of(explanation, accounts)) : print(explanation, request.router, accounts);
}

void explain_run(const Request& request, const Target& target) {
  const Accounts accounts = incident::read_accounts(request.run);
  answer(request, target, accounts, incident::read_json(std::filesystem::path(request.run) / "run.json").at("routers"));
}

void explain_mesh(const Request& request, const Target& target) {
  incident::Inquiry inquiry(target.mesh());
  const Accounts& accounts = gather(inquiry);
  std::set<std::string> everyone(accounts.set_aside.begin(), accounts.set_aside.end());
  for (const std::string& name : routers_on(inquiry.mesh().map_from(accounts).value_or(pb::Status())))
    everyone.insert(name);
  for (const std::string& name : inquiry.mesh().names()) everyone.insert(name);
  answer(request, target, accounts, {everyone.begin(), everyone.end()});
}

}  // namespace

void add_explain_commands(CLI::App& app, int& /*status*/) {
  CLI::App* command =
      add_command(app, "explain", "Tell who is bad, how sure that is, whom it hurt and where traffic went",
                  "tally explain kansas-city");
  auto request = std::make_shared<Request>();
  command->add_option("ROUTER", request->router, "Only the verdicts that name this router");
  const auto target = add_question_target(*command);
  command->add_option("--run", request->run, "Explain a finished run from its records")
      ->type_name("DIR")
      ->excludes("--lab")
      ->excludes("--socket");
  command->callback([=] { (request->run.empty() ? explain_mesh : explain_run)(*request, *target); });
}

}  // namespace tallymesh::cli
