// The part of mesh.h that gathers the routers' accounts.
#include <fmt/format.h>

#include "cli/incident/declarations.h"
#include "cli/incident/mesh.h"
#include "cli/incident/panel.h"
#include "cli/incident/story.h"
#include "operator/evidence_file.h"

namespace tallymesh::incident {
namespace {

constexpr size_t kMostEventsRemembered = 4000;  // of one router

bool is_any_called_a_convict(const std::vector<const Account*>& heard) {
  std::set<std::string> ids;
  for (const Account* account : heard) ids.insert("convicted:" + account->name);
  return std::ranges::any_of(heard, [&](const Account* account) {
    return std::ranges::any_of(account->status->exclusions(), [&](const auto& one) { return ids.contains(one.id()); });
  });
}

bool speaks_of_blame(const Account& account) {
  return std::ranges::any_of(account.status->exclusions(), is_blame, &pb::Exclusion::verdict) ||
         std::ranges::any_of(account.spells, [](const pb::Spell& one) { return is_blame(one.says().verdict()); }) ||
         std::ranges::any_of(account.events, [](const TimedEvent& timed) { return is_blame(timed.event.verdict()); });
}

}  // namespace

Inquiry::Inquiry(Mesh mesh, Scope scope)
    : mesh_(std::move(mesh)),
      scope_(scope),
      cursors_(mesh_),
      key_(key_in(mesh_.operator_key())),
      docket_(std::in_place, mesh_.names(), key_) {}

// A command that runs for long must judge as one that starts now would. It waits for no router that it is not about.
void Inquiry::renew_trust() {
  if (auto key = key_in(mesh_.operator_key()); key && key != key_) {
    mesh_.trust(*key);
    key_ = std::move(key);
    docket_.emplace(mesh_.names(), key_);
  }
  if (std::chrono::steady_clock::now() - pardons_heeded_ < 2s) return;
  if (mesh_.has_all_pardon_sources()) {
    mesh_.heed_pardons();
  } else if (!heeding_.valid() || heeding_.wait_for(0s) == std::future_status::ready) {
    heeding_ = std::async(std::launch::async, &Mesh::heed_pardons, mesh_);
  }
  pardons_heeded_ = std::chrono::steady_clock::now();
}

Accounts& Inquiry::gather() {
  renew_trust();
  for (const Contact& contact : mesh_.contacts()) remembered_[contact.name].name = contact.name;
  Statuses statuses(mesh_);
  const std::vector<Silence> untold = mesh_.ask_again_for_pardons();
  Answers all = mesh_.ask([&](const Contact& contact) {
    if (const auto one = std::ranges::find(untold, contact.name, &Silence::router); one != untold.end())
      throw Unreachable(one->why);
    Account& account = remembered_.at(contact.name);
    StatusReply reply = statuses.of(contact, scope_.detail);
    if (scope_.needs_ledger) require_caught_up(contact.name, reply.status);
    keep_to_itself(reply.status, contact);
    account.status = std::move(reply.status);
    account.process = checked_process(std::move(reply.process));
    return Json();
  });
  std::vector<const Account*> heard;
  for (const Answers::Answer& answer : all.answers) heard.push_back(&remembered_.at(answer.router));
  if (!scope_.needs_history && !is_any_called_a_convict(heard)) heard.clear();
  const Answers panel = mesh_.only(panel_of(heard)).ask(std::bind_front(&Inquiry::hear_out, this));
  accounts_ = {.silent = std::move(all.silent), .exhibit = std::bind_front(&Inquiry::exhibit, this)};
  std::ranges::copy(panel.silent, std::back_inserter(accounts_.silent));
  for (const Answers::Answer& answer : all.answers) {
    if (std::ranges::count(panel.silent, answer.router, &Silence::router) > 0) continue;
    Account& known = remembered_.at(answer.router);
    Account& account = accounts_.heard.emplace_back(Account{known.name, std::move(known.status)});
    account.process = std::move(known.process);
    account.is_on_panel = std::ranges::count(panel.answers, answer.router, &Answers::Answer::router) > 0;
    if (account.is_on_panel) std::tie(account.events, account.spells) = std::tie(known.events, known.spells);
  }
  accounts_.scrutiny = scrutinise();
  accounts_.set_aside_convicted();
  if (scope_.needs_history) settle_declarations(mesh_, accounts_);
  return accounts_;
}

Json Inquiry::hear_out(const Contact& contact) {
  Account& account = remembered_.at(contact.name);
  for (const Json& event : cursors_.read_on(contact, &account.spells)) account.add_event(event);
  account.keep_events(kMostEventsRemembered);
  docket_->fetch(account, contact.client);
  return {};
}

// Those that hold no blame are asked too: they may know of the pardon that ended it.
Scrutiny Inquiry::scrutinise() {
  if (!key_) return docket_->scrutinise(accounts_.heard, nullptr);
  Credentials credentials(*key_, mesh_.operator_key().parent_path());
  const auto claims_another_f = [&](const Account& account) {
    return account.status->max_compromised() != accounts_.heard[0].status->max_compromised();
  };
  if (std::ranges::any_of(accounts_.heard, speaks_of_blame) || std::ranges::any_of(accounts_.heard, claims_another_f)) {
    Names heard;
    for (const Account& account : accounts_.heard) {
      if (account.is_on_panel) heard.push_back(account.name);
    }
    accounts_.count_as_silent(ask_for_credentials(mesh_.only(heard), heard.size(), credentials).silent);
  }
  Scrutiny scrutiny = docket_->scrutinise(accounts_.heard, &credentials);
  scrutiny.key = key_;
  scrutiny.key_file = mesh_.operator_key();
  return scrutiny;
}

std::optional<Exhibit> Inquiry::exhibit(const std::string& id, const Keys& keys) const {
  if (accounts_.scrutiny->standing(id, keys) < Standing::kPardoned) return std::nullopt;
  Exhibit exhibit;
  exhibit.evidence.ParseFromString(accounts_.scrutiny->cases.at(id).proofs.at(0)->bytes);
  exhibit.check = fmt::format("tally evidence export {}{} && {}", harmless(id), mesh_.options,
                              mesh_.verify_command(evidence_file_pattern(id)));
  return exhibit;
}

}  // namespace tallymesh::incident
