#include "cli/incident/accounts.h"

#include <fmt/core.h>
#include <fnmatch.h>

#include <algorithm>
#include <set>

#include "control/ledger/evidence.h"
#include "operator/bad_input.h"
#include "operator/files.h"
#include "operator/workers.h"

namespace tallymesh::incident {
namespace {

namespace fs = std::filesystem;

Account read_account(const fs::path& folder, const std::string& name) {
  Account account{name};
  const fs::path status = folder / "status.json";
  if (fs::exists(status) && !from_json(read_json(status), account.status.emplace())) {
    throw BadInput(status, "this is not a router's status; run the scenario again");
  }
  for (const Json& event : read_json_lines(folder / "events.jsonl")) account.add_event(event);
  return account;
}

std::optional<Exhibit> read_exhibit(const fs::path& run_folder, const std::string& id, const Keys& keys) {
  const auto read = [&](const fs::path& file) -> std::optional<Exhibit> {
    Exhibit exhibit;
    if (!fs::exists(file) || !exhibit.evidence.ParseFromString(read_file(file))) return std::nullopt;
    const auto record = verdict::finding_in(exhibit.evidence);
    if (record && !fits_keys(*record, keys)) return std::nullopt;
    exhibit.check = fmt::format("tally-verify --key {} {}", (run_folder / "operator.pub").string(), file.string());
    return exhibit;
  };
  if (auto first = read(run_folder / "evidence" / evidence_file_name(id))) return first;
  std::error_code absent;
  for (const fs::path& file : fs::directory_iterator(run_folder / "evidence", absent)) {
    if (::fnmatch(evidence_file_pattern(id).c_str(), file.filename().c_str(), 0) != 0) continue;
    if (auto later = read(file); later && !keys.empty()) return later;
  }
  return std::nullopt;
}

}  // namespace

bool is_routine(const Json& event) {
  const std::string kind = event.value("event", "");
  return kind == "epoch" || kind == "local_seal" || kind == "superseded" || kind == "stored" || kind == "announced" ||
         kind == "traced";
}

void Account::add_event(const Json& event) {
  if (is_routine(event)) return;
  TimedEvent timed{event.value("t", 0.0)};
  if (from_json(event, timed.event)) events.push_back(std::move(timed));
}

void Account::keep_events(size_t most) {
  events.erase(events.begin(), events.end() - std::min(std::ssize(events), static_cast<ptrdiff_t>(most)));
}

bool Account::holds(const std::string& id) const {
  return status && std::ranges::count(status->exclusions(), id, &pb::Exclusion::id) > 0;
}

size_t Account::partition() const { return status->joined_routers(); }

Standing Scrutiny::standing(const std::string& id, const Keys& keys) const {
  const auto found = cases.find(id);
  if (found == cases.end()) return Standing::kNone;
  return keys.empty() || fits_keys(found->second.proofs.at(0)->record, keys) ? found->second.standing : Standing::kNone;
}

size_t Accounts::witnesses() const {
  return std::ranges::count_if(heard, [](const Account& account) { return account.status.has_value(); });
}

size_t Accounts::size_of_mesh() const {
  std::vector<size_t> claims = {0};
  for (const Account& account : heard) claims.push_back(account.status ? account.status->mesh_routers() : 0);
  std::ranges::sort(claims);
  return claims[claims.size() / 2];
}

Names Accounts::observers() const {
  Names names;
  for (const Account& account : heard) {
    if (account.status && account.status->observe_only()) names.push_back(account.name);
  }
  return names;
}

size_t Accounts::most_liars() const {
  if (!scrutiny) return 0;
  std::vector<size_t> claims = {1};
  for (const Account& account : heard) claims.push_back(account.status->max_compromised());
  std::ranges::sort(claims);
  return scrutiny->most_compromised.value_or(std::max<size_t>(1, claims[claims.size() / 2]));
}

bool Accounts::lacks_signers(const std::string& item) const {
  if (!support || (support->has_folder && is_blame(item.substr(0, item.find(':'))))) return false;
  return !support->bears_out(item);
}

void Accounts::count_as_silent(const std::vector<Silence>& more) {
  std::set<std::string> names;
  for (const Silence& silence : more) names.insert(silent.emplace_back(silence).router);
  std::erase_if(heard, [&](const Account& account) { return names.contains(account.name); });
}

void Accounts::set_aside_convicted() {
  Names convicted;
  for (const Account& account : heard) {
    const std::string id = "convicted:" + account.name;
    const Standing standing = scrutiny->standing(id);
    const auto is_judge = [&](const Account& other) { return &other != &account && other.holds(id); };
    if (standing == Standing::kProven ? std::ranges::any_of(heard, is_judge)
                                      : standing == Standing::kPardoned && account.holds(id))
      convicted.push_back(account.name);
  }
  if (convicted.size() == heard.size()) return;
  const auto is_convicted = [&](const Account& account) { return std::ranges::count(convicted, account.name) > 0; };
  std::ranges::copy_if(heard, std::back_inserter(convicts), is_convicted);
  std::erase_if(heard, is_convicted);
  set_aside = std::move(convicted);
}

Json read_json(const fs::path& file) {
  Json json = Json::parse(read_file(file), nullptr, false);
  if (!json.is_object()) throw BadInput(file, "this is damaged: it should hold one JSON object");
  return json;
}

Accounts read_accounts(const fs::path& run_folder) {
  if (!fs::exists(run_folder / "run.json")) {
    throw BadInput(run_folder,
                   "there is no run.json here; name the --out folder of `tally sim run` or `tally lab run`");
  }
  const Json run = read_json(run_folder / "run.json");
  const auto compromised = run.value("compromised", std::set<std::string>{});
  Accounts accounts{.set_aside = {compromised.begin(), compromised.end()}};
  for (const std::string& name : run.value("routers", Names{})) {
    if (!compromised.contains(name)) accounts.heard.push_back({name});
  }
  share_out(accounts.heard.size(), [&](size_t index) {
    Account& account = accounts.heard[index];
    account = read_account(run_folder / "routers" / account.name, account.name);
  });
  accounts.exhibit = [run_folder](const std::string& id, const Keys& keys) {
    return read_exhibit(run_folder, id, keys);
  };
  return accounts;
}

}  // namespace tallymesh::incident
