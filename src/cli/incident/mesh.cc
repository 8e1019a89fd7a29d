#include "cli/incident/mesh.h"

#include <fmt/core.h>

#include <atomic>
#include <thread>

#include "operator/yaml.h"

namespace tallymesh::incident {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::seconds kPatience{2};
constexpr size_t kMostQuestionsAtOnce = 32;
constexpr size_t kMostEventsRemembered = 4000;  // of one router
constexpr std::string_view kInstalledOperatorKey = "/etc/tallymesh/operator.pub";

void in_parallel(size_t count, const std::function<void(size_t)>& work) {
  std::atomic<size_t> next = 0;
  std::vector<std::jthread> workers(std::min(count, kMostQuestionsAtOnce));
  for (std::jthread& worker : workers) {
    worker = std::jthread([&] {
      for (size_t i = next++; i < count; i = next++) work(i);
    });
  }
}

pb::Status status_in(const Json& reply) {
  pb::Status status;
  if (!from_json(reply, status)) throw ControlError("its status is malformed");
  return status;
}

std::string name_behind(const ControlClient& client, const fs::path& socket) {
  try {
    return status_in(client.status()).name();
  } catch (const std::exception&) {
    return socket;
  }
}

bool holds(const Account& account, const std::string& id) {
  return account.status && std::ranges::count(account.status->exclusions(), id, &pb::Exclusion::id) > 0;
}

}  // namespace

Json Contact::status(bool full) const {
  const Json reply = client.status(full);
  Json status = to_json(status_in(reply));
  status["process"] = reply.at("process");
  status["process"]["kernel_drops"] = reply.at("process").at("kernel_drops").get<std::map<std::string, uint64_t>>();
  return status;
}

Mesh Mesh::of_lab(const fs::path& folder) {
  if (!fs::is_directory(folder / "routers"))
    throw BadInput(folder, "there is no lab here; start one with `tally lab up`");
  Mesh mesh;
  for (const fs::directory_entry& router : fs::directory_iterator(folder / "routers")) {
    mesh.contacts_.push_back({router.path().filename(), ControlClient(router.path() / "control.sock", kPatience)});
  }
  std::ranges::sort(mesh.contacts_, {}, &Contact::name);
  mesh.operator_key_ = folder / "operator.pub";
  return mesh;
}

Mesh Mesh::of_sockets(const std::vector<fs::path>& sockets) {
  Mesh mesh;
  for (const fs::path& socket : sockets) mesh.contacts_.push_back({"", ControlClient(socket, kPatience)});
  in_parallel(sockets.size(),
              [&](size_t i) { mesh.contacts_[i].name = name_behind(mesh.contacts_[i].client, sockets[i]); });
  for (const Contact& contact : mesh.contacts_) {
    if (std::ranges::count(mesh.contacts_, contact.name, &Contact::name) > 1) {
      throw BadInput(fmt::format("two sockets lead to a router called '{}'; name each router once", contact.name));
    }
  }
  mesh.operator_key_ = fs::exists(kInstalledOperatorKey) ? kInstalledOperatorKey : "operator.pub";
  return mesh;
}

Names Mesh::names() const {
  Names names;
  for (const Contact& contact : contacts_) names.push_back(contact.name);
  return names;
}

const Contact& Mesh::contact(const std::string& name) const {
  const auto found = std::ranges::find(contacts_, name, &Contact::name);
  if (found != contacts_.end()) return *found;
  const Names known = names();
  throw BadInput(fmt::format("no router '{}' is within reach; {}", name, suggest(name, {known.begin(), known.end()})));
}

Mesh Mesh::only(const std::string& name) const {
  Mesh one = *this;
  one.contacts_ = {contact(name)};
  return one;
}

Answers Mesh::ask(const std::function<Json(const Contact&)>& question) const {
  std::vector<Json> replies(contacts_.size());
  std::vector<std::string> failures(contacts_.size());
  in_parallel(contacts_.size(), [&](size_t i) {
    try {
      replies[i] = question(contacts_[i]);
    } catch (const std::exception& error) {
      failures[i] = error.what();
    }
  });
  Answers all;
  for (size_t i = 0; i < contacts_.size(); ++i) {
    if (failures[i].empty()) {
      all.answers.push_back({contacts_[i].name, std::move(replies[i])});
    } else {
      all.silent.push_back({contacts_[i].name, failures[i]});
    }
  }
  return all;
}

std::optional<pb::Status> Mesh::map_from(const Accounts& accounts) const {
  std::vector<const Account*> best_informed;
  for (const Account& account : accounts.heard) best_informed.push_back(&account);
  std::ranges::stable_sort(best_informed, std::greater{},
                           [](const Account* a) { return a->status->reachable_routers(); });
  for (const Account* account : best_informed) {
    try {
      return status_in(contact(account->name).client.status(true));
    } catch (const std::exception&) {
      continue;
    }
  }
  return std::nullopt;
}

std::optional<std::string> Mesh::evidence(const std::string& id, const Accounts& accounts) const {
  std::vector<const Account*> holders_first;
  for (const Account& account : accounts.heard) holders_first.push_back(&account);
  std::stable_partition(holders_first.begin(), holders_first.end(),
                        [&](const Account* account) { return holds(*account, id); });
  for (const Account* account : holders_first) {
    try {
      return contact(account->name).client.evidence(id);
    } catch (const std::exception&) {
      continue;
    }
  }
  return std::nullopt;
}

std::string Mesh::verify_command(const std::string& file) const {
  return fmt::format("tally-verify --key {} {}", operator_key_.string(), file);
}

EventCursors::EventCursors(const Mesh& mesh) {
  for (const Contact& contact : mesh.contacts()) cursors_[contact.name] = {};
}

Json EventCursors::read_on(const Contact& contact) {
  Cursor& cursor = cursors_.at(contact.name);
  Json reply = contact.client.events(cursor.next);
  if (cursor.next != 0 && reply.at("boot") != cursor.boot) reply = contact.client.events(0);
  cursor = {reply.at("boot"), reply.at("next")};
  Json events = Json::array();
  for (const Json& line : reply.at("events")) {
    if (pb::Event event; from_json(line, event)) events.push_back(event_json(event, line.at("t")));
  }
  return events;
}

const Accounts& Inquiry::gather() {
  for (const Contact& contact : mesh_.contacts()) remembered_[contact.name].name = contact.name;
  Answers all = mesh_.ask([&](const Contact& contact) {
    Account& account = remembered_.at(contact.name);
    account.status = status_in(contact.client.status());
    for (const Json& event : cursors_.read_on(contact)) account.add_event(event);
    const size_t surplus = account.events.size() - std::min(account.events.size(), kMostEventsRemembered);
    account.events.erase(account.events.begin(), account.events.begin() + surplus);
    return Json();
  });
  accounts_ = {.silent = std::move(all.silent), .exhibit = [this](const std::string& id) { return exhibit(id); }};
  for (const Answers::Answer& answer : all.answers) accounts_.heard.push_back(remembered_.at(answer.router));
  accounts_.set_aside_convicted();
  return accounts_;
}

// A verdict in force is fetched afresh, as its evidence may have grown. One that has ended may no longer be had.
std::optional<Exhibit> Inquiry::exhibit(const std::string& id) {
  const bool in_force =
      std::ranges::any_of(accounts_.heard, [&](const Account& account) { return holds(account, id); });
  if (in_force || !exhibits_.contains(id)) {
    Exhibit& exhibit = exhibits_[id];
    if (const auto bytes = mesh_.evidence(id, accounts_); bytes && exhibit.evidence.ParseFromString(*bytes)) {
      const std::string file = evidence_file_name(id);
      exhibit.check =
          fmt::format("tally evidence export {}{} && {}", harmless(id), mesh_.options, mesh_.verify_command(file));
    }
  }
  const Exhibit& known = exhibits_[id];
  return known.check.empty() ? std::nullopt : std::optional(known);
}

}  // namespace tallymesh::incident
