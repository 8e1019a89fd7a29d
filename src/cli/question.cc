#include "cli/question.h"

#include <fmt/core.h>

#include "cli/commands.h"
#include "cli/incident/map.h"
#include "cli/incident/panel.h"
#include "cli/output.h"
#include "cli/target.h"
#include "operator/yaml.h"

namespace tallymesh::cli {
namespace {

using incident::Account;
using incident::Accounts;
using incident::Briefing;
using incident::Coverage;
using incident::Names;

constexpr size_t kMostRoutersToList = 1000;
// A standing question is put again after so long, or so many times as long as it took.
constexpr std::chrono::seconds kLeastRest{2};
constexpr int kRestPerEffort = 10;

// Unless that goes for all, these are joined to too few signers: any other that is behind shows it by differing.
std::vector<incident::Silence> those_behind(const Accounts& accounts) {
  std::vector<incident::Silence> behind;
  for (const Account& account : accounts.heard) {
    if (accounts.may_be_behind() || account.is_cut_off() || account.partition() < accounts.support.value().needed)
      behind.push_back({account.name, account.name + " may be behind"});
  }
  return behind;
}

// Too slow to give their names, they have answered since. Without its name nothing shows which rows are a router's own.
std::vector<incident::Silence> those_unnamed(const incident::Mesh& mesh, const Accounts& accounts) {
  std::vector<incident::Silence> unnamed;
  for (const incident::Contact& contact : mesh.contacts()) {
    if (contact.gave_no_name() && std::ranges::count(accounts.heard, contact.name, &Account::name) > 0)
      unnamed.push_back({contact.name, contact.name + " did not give its name in time; try again"});
  }
  return unnamed;
}

incident::Answers follow_up(const Needs& needs, const incident::Mesh& mesh, const Accounts& accounts) {
  Names believed;
  for (const Account& account : accounts.heard) believed.push_back(account.name);
  return needs.follow_up ? mesh.only(believed).ask(needs.follow_up) : incident::Answers();
}

Names everyone_in(const incident::Mesh& mesh, const Accounts& accounts) {
  Names all = routers_on(incident::map_of(mesh, accounts, incident::Statuses::With::kRouters).value_or(pb::Status()));
  std::ranges::copy(mesh.names(), std::back_inserter(all));
  std::ranges::sort(all);
  all.erase(std::unique(all.begin(), all.end()), all.end());
  return all;
}

void print_text(const Reply& reply, const Heard& heard) {
  const std::optional<incident::Support>& support = heard.accounts.support;
  if (reply.is_prose && heard.accounts.may_be_behind()) {
    print_paragraph("Careful", support->text());
    print_line("");
  }
  reply.print(heard.coverage.is_complete());
  if (support && !support->may_be_behind()) (reply.is_prose ? print_line : print_warning)(support->text());
}

void warn_of(const Coverage& coverage) {
  for (const std::string& caveat : coverage.caveats()) print_warning(caveat);
  if (!coverage.is_complete()) print_warning(coverage.shortfall());
}

}  // namespace

Question::Question(CLI::App& command, Options options, int& status) : target_(add_target(command)), status_(&status) {
  if (options == Options::kRouterAndJson) {
    command.add_option("-r,--router", target_->router, "Ask this router only")
        ->type_name("NAME")
        ->envname("TALLY_ROUTER");
  }
  if (options != Options::kNone) command.add_flag("--json", target_->json, "Print JSON");
}

bool Question::wants_json() const { return target_->json; }

const std::string& Question::only_router() const { return target_->router; }

void Question::answer(const Needs& needs, const Compose& compose, const std::string& router) const {
  const bool is_of_links = needs.signed_for == Needs::Signed::kLinks;
  const Briefing::Of subject = is_of_links                                  ? Briefing::Of::kLinks
                               : needs.signed_for == Needs::Signed::kOrders ? Briefing::Of::kVerdictsAndOrders
                                                                            : Briefing::Of::kVerdicts;
  Target target = *target_;
  target.keys = needs.keys;
  if (!target.names_routers()) target.mesh_file = needs.mesh_file;
  Briefing briefing(target.mesh(router), subject, needs.scope);
  const incident::Mesh& mesh = briefing.mesh();
  if (needs.scope.detail != incident::Statuses::With::kNoMore && mesh.contacts().size() > kMostRoutersToList)
    throw std::invalid_argument("so many routers could give millions of rows; name one with --router");
  Accounts& accounts = needs.signed_for == Needs::Signed::kNothing ? briefing.read() : briefing.gather();
  if (needs.subject != Coverage::Of::kMesh) accounts.count_as_silent(those_unnamed(mesh, accounts));
  incident::Answers more = follow_up(needs, mesh, accounts);
  accounts.count_as_silent(more.silent);
  require_an_answer(accounts.silent, accounts.heard.size());
  if (is_of_links && !briefing.map()) throw Unreachable("no router gave its map");
  if (needs.compares) accounts.count_as_silent(those_behind(accounts));
  const Names everyone = needs.names_everyone ? everyone_in(mesh, accounts) : Names();
  Heard heard{mesh,           accounts, {mesh, accounts, needs.subject, everyone},
              briefing.map(), everyone, std::move(more.answers)};
  deliver(heard, compose);
}

void Question::answer_from(const std::filesystem::path& run_folder, const Compose& compose) const {
  const Accounts accounts = incident::read_accounts(run_folder);
  const Names everyone = incident::read_json(run_folder / "run.json").at("routers");
  const incident::Mesh nobody;
  Heard heard{nobody, accounts, {nobody, accounts, Coverage::Of::kMesh, everyone}, std::nullopt, everyone};
  deliver(heard, compose);
}

void Question::deliver(Heard& heard, const Compose& compose) const {
  Reply reply;
  try {
    reply = compose(heard);
  } catch (const std::exception& error) {
    for (const std::string& caveat : heard.coverage.caveats()) print_warning(caveat);
    if (heard.coverage.is_complete() || dynamic_cast<const BadInput*>(&error) == nullptr) throw;
    throw Unreachable("that is not known here, but " + heard.coverage.shortfall());
  }
  reply.json.update(heard.coverage.json());
  wants_json() ? print_json(reply.json) : print_text(reply, heard);
  warn_of(heard.coverage);
  *status_ = !heard.coverage.is_complete() ? kRunFailed : reply.is_no ? kCheckFailed : kSuccess;
}

StandingQuestion::StandingQuestion(const Question& question)
    : briefing_(question.target_->mesh(), Briefing::Of::kVerdicts), cursors_(briefing_.mesh()) {}

std::vector<incident::Answers::Answer> StandingQuestion::read_on() {
  briefing_.renew_trust();
  incident::Answers all =
      briefing_.mesh().ask([this](const incident::Contact& router) { return cursors_.read_on(router); });
  std::set<std::string> silent;
  for (const incident::Silence& silence : all.silent) silent.insert(silence.router);
  if (!silent_) require_an_answer(all.silent, all.answers.size());
  const std::set<std::string> before = std::exchange(silent_, silent).value_or(silent);
  for (const std::string& router : before) {
    if (!silent.contains(router)) print_warning(router + " answers again");
  }
  for (const std::string& router : silent) {
    if (!before.contains(router)) print_warning(router + " has stopped answering");
  }
  if (silent != before && all.answers.size() < incident::kManyRouters) due_ = {};
  return std::move(all.answers);
}

const Accounts& StandingQuestion::gather() {
  const auto began = std::chrono::steady_clock::now();
  const Accounts& accounts = briefing_.gather();
  const Coverage coverage(briefing_.mesh(), accounts, Coverage::Of::kMesh);
  State state{coverage.is_complete()};
  for (const Account& account : accounts.heard) {
    if (account.is_cut_off()) state.behind.insert(account.name);
  }
  for (const incident::Silence& silence : accounts.silent) {
    if (silent_ && !silent_->contains(silence.router)) state.behind.insert(silence.router);
  }
  if (!told_ || (told_->is_complete && !state.is_complete) || !std::ranges::includes(told_->behind, state.behind))
    warn_of(coverage);
  if (told_ && !told_->is_complete && state.is_complete) print_warning(accounts.support.value().text());
  told_ = std::move(state);
  const auto now = std::chrono::steady_clock::now();
  const int rest = coverage.is_complete() ? kRestPerEffort : 0;
  due_ = now + std::max<std::chrono::steady_clock::duration>(kLeastRest, rest * (now - began));
  return accounts;
}

void require_router(const std::string& name, const Names& known) {
  if (std::ranges::count(known, name) > 0) return;
  throw BadInput(fmt::format("there is no router '{}'; {}", name, suggest(name, {known.begin(), known.end()})));
}

Names routers_on(const pb::Status& map) {
  Names names;
  for (const pb::KnownRouter& router : map.routers()) names.push_back(router.name());
  return names;
}

}  // namespace tallymesh::cli
