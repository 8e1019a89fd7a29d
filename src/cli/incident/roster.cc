#include "cli/incident/roster.h"

#include <mutex>

#include "cli/incident/signed_map.h"
#include "operator/bad_input.h"
#include "operator/key_files.h"
#include "wire/signed.h"

namespace tallymesh::incident {
namespace {

// A correct router may hold some that are disowned, or later than operator.pub. Checking a liar's takes time.
constexpr size_t kMostDoubtful = 1024;

const wire::Certificate* certificate_in(const Certificates& all, uint32_t id) {
  const auto found = all.find(id);
  return found == all.end() ? nullptr : &found->second;
}

// A link counts even if its far end has dropped it. So a router that was removed leads to the mesh, but not back.
std::map<uint32_t, std::string> linked_to(const std::set<std::string>& heard, const RosterSources& sources) {
  std::map<uint32_t, std::string> names;
  std::vector<uint32_t> next;
  const auto add = [&](uint32_t id, const std::string& name) {
    if (names.emplace(id, name).second) next.push_back(id);
  };
  const bool knows_any =
      std::ranges::any_of(sources.shown, [&](const auto& one) { return heard.contains(one.second.name); });
  for (const auto& [id, one] : sources.shown) {
    if (!knows_any || heard.contains(one.name)) add(id, one.name);
  }
  while (!next.empty()) {
    const wire::Certificate* shown = certificate_in(sources.shown, next.back());
    const wire::Certificate* filed = certificate_in(sources.filed, next.back());
    next.pop_back();
    if (shown && filed && !sources.may_all_lie && filed->generation <= shown->generation) filed = nullptr;
    for (const wire::Certificate* one : {shown, filed}) {
      const pb::Certificate terms = one ? one->message() : pb::Certificate();
      for (const pb::Certificate::Link& link : terms.links()) add(link.neighbor(), link.name());
    }
  }
  return names;
}

// A pardon in the folder may void the evidence already.
bool stands_convicted(const std::string& router, const Accounts& accounts) {
  const std::string id = "convicted:" + router;
  const Scrutiny& scrutiny = *accounts.scrutiny;
  if (!scrutiny.key) return std::ranges::all_of(accounts.heard, [&](const Account& one) { return one.holds(id); });
  return scrutiny.standing(id) == Standing::kProven || scrutiny.awaits_pardon(id);
}

}  // namespace

void keep_latest(wire::Certificate one, Certificates& all) {
  wire::Certificate& latest = all[number(one.id)];
  if (std::tie(latest.generation, latest.serial) <= std::tie(one.generation, one.serial)) latest = std::move(one);
}

Certificates certificates_in_folder(const Scrutiny& scrutiny) {
  Certificates all;
  if (!scrutiny.key) return all;
  std::error_code absent;
  const auto homes = std::filesystem::path(scrutiny.key_file).parent_path() / "routers";
  for (const std::filesystem::path& home : std::filesystem::directory_iterator(homes, absent)) {
    try {
      auto one = wire::Certificate::read(read_signed(home / "router.cert"));
      if (one && one->is_signed_by(*scrutiny.key)) keep_latest(std::move(*one), all);
    } catch (const BadInput&) {  // it stays unknown
    }
  }
  return all;
}

Certificates certificates_shown_by(const Contact& router, const std::optional<wire::OperatorKey>& key) {
  const Json reply = router.client.call({{"command", "certificates"}});
  Certificates all;
  size_t doubtful = 0;
  for (const Json& hex : reply.at("certificates")) {
    auto one = wire::Certificate::read(signed_in(hex));
    if (one && (!key || one->is_signed_by(*key))) {
      keep_latest(std::move(*one), all);
    } else if (++doubtful > kMostDoubtful) {
      break;
    }
  }
  if (all.empty() || doubtful > kMostDoubtful)
    throw ControlError("operator.pub does not bear out the certificates that it shows");
  return all;
}

verdict::Records pardons_shown_by(const Contact& router, const std::optional<wire::OperatorKey>& key) {
  const Json reply = router.client.credentials();
  verdict::Records pardons;
  size_t doubtful = 0;
  for (const Json& hex : reply.at("pardons")) {
    pb::Record message;
    *message.mutable_pardon() = signed_in(hex);
    const auto pardon = verdict::Record::read(message);
    if (!pardon || (key && !wire::open<pb::Pardon>(message.pardon(), *key))) {
      if (++doubtful > kMostDoubtful) break;
      continue;
    }
    pardons.try_emplace(message.pardon().body(), *pardon);  // two that kill the same keys may share a record's key
  }
  return pardons;
}

// Pardons of earlier releases do not say whether they came with a new key. So it takes a certificate to show that none
// did.
Roster roster_of(const RosterSources& sources, const std::set<std::string>& heard) {
  std::map<uint32_t, std::pair<uint32_t, bool>> pardoned;  // the first living generation, and whether that has a key
  for (const auto& [key, pardon] : sources.pardons) {
    const pb::Pardon says = wire::peek<pb::Pardon>(pardon.message->pardon()).value();
    pardoned[says.router()] = std::max(pardoned[says.router()], {says.generation(), !says.terms().empty()});
  }
  Roster roster;
  for (const auto& [id, name] : linked_to(heard, sources)) {
    const auto [first_living, is_rekeyed] = pardoned[id];
    const wire::Certificate* shown = certificate_in(sources.shown, id);
    const wire::Certificate* filed = certificate_in(sources.filed, id);
    const bool has_key = is_rekeyed || (filed && filed->generation >= first_living);
    if (shown ? shown->generation >= first_living : has_key || !filed) {
      roster.living.insert(name);
    } else if (has_key) {
      roster.rekeyed.insert(name);
    } else {
      ++roster.retired;
    }
  }
  return roster;
}

RosterSources ask_for_roster(const Mesh& mesh, const Accounts& accounts) {
  const Scrutiny& scrutiny = *accounts.scrutiny;
  RosterSources sources{.filed = certificates_in_folder(scrutiny)};
  if (scrutiny.key) sources.pardons = Credentials(*scrutiny.key, mesh.operator_key().parent_path()).pardons();
  Names heard;
  for (const Account& account : accounts.heard) heard.push_back(account.name);
  std::mutex mutex;
  Answers all = mesh.only(heard).ask_some(accounts.most_liars() + 1, [&](const Contact& router) {
    verdict::Records pardons = pardons_shown_by(router, scrutiny.key);
    Certificates certificates = certificates_shown_by(router, scrutiny.key);
    const std::scoped_lock lock(mutex);
    sources.pardons.merge(pardons);
    for (auto& [id, one] : certificates) keep_latest(std::move(one), sources.shown);
    return Json();
  });
  std::ranges::copy(accounts.silent, std::back_inserter(all.silent));
  all.require_any("who is in the mesh");
  sources.may_all_lie = all.answers.size() <= accounts.most_liars();
  return sources;
}

Roster roster_of(const RosterSources& sources, const Accounts& accounts) {
  std::set<std::string> heard;
  for (const Account& account : accounts.heard) heard.insert(account.name);
  Roster roster = roster_of(sources, heard);
  for (auto* names : {&roster.living, &roster.rekeyed}) {
    std::erase_if(*names, [&](const std::string& name) {
      return stands_convicted(name, accounts) && roster.convicted.insert(name).second;
    });
  }
  return roster;
}

}  // namespace tallymesh::incident
