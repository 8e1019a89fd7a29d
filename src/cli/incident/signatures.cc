#include "cli/incident/signatures.h"

#include <fmt/format.h>

#include <thread>

#include "base/codec.h"
#include "cli/incident/signed_map.h"
#include "operator/bad_input.h"
#include "operator/key_files.h"
#include "wire/query.h"

namespace tallymesh::incident {
namespace {

constexpr Duration kWaitForAnswers = 1s;     // once the query has left
constexpr Duration kWaitForTheLast = 200ms;  // then most of them will do, at the first try
constexpr Duration kQuerySpacing = 500ms;    // at a router that is asked all the time
constexpr size_t kMostQueries = 8;           // that a router sends at once
constexpr size_t kRoomForOtherTools = 512;   // bytes of a query, for the challenges of those that ask the same
constexpr size_t kFewItems = 128;            // that fit one query as they are
constexpr size_t kMostAnswers = 2 * limits::kHighestF + 1;

// Always one, even without items. What does not fit stays unproven.
std::vector<Names> in_queries(const Names& items) {
  std::vector<Names> queries(1);
  size_t bytes = 0;
  for (const std::string& item : items) {
    const size_t size = item.size() + 3;
    if (bytes + size > wire::kLargestQuery - kRoomForOtherTools || queries.back().size() == wire::kMostQueryItems) {
      if (queries.size() == kMostQueries) break;
      queries.emplace_back();
      bytes = 0;
    }
    queries.back().push_back(item);
    bytes += size;
  }
  return queries;
}

std::optional<wire::Certificate> certified(const pb::Signed& envelope, const std::optional<wire::OperatorKey>& key) {
  auto certificate = wire::Certificate::read(envelope);
  return certificate && (!key || certificate->is_signed_by(*key)) ? certificate : std::nullopt;
}

// The evidence of each conviction that a router shows as in force, by its convict. Not that which is forged,
// or given under another name.
std::map<RouterId, const Scrutiny::Case*> convictions_shown(const Accounts& accounts) {
  std::map<RouterId, const Scrutiny::Case*> found;
  for (const auto& [id, one] : accounts.scrutiny->cases) {
    const Proof& proof = *one.proofs.at(0);
    const auto holds_it = [&id = id](const Account& account) { return account.holds(id); };
    if (proof.record.verdict != verdict::Verdict::kConvicted || (accounts.scrutiny->key && !proof.is_verified))
      continue;
    if (one.standing == Standing::kOfANamesake) continue;
    if (std::ranges::any_of(accounts.heard, holds_it)) found[proof.record.parties[0].id] = &one;
  }
  return found;
}

// With the generations of their convicted keys, where it says which those are.
std::map<RouterId, std::optional<uint32_t>> convicts_in(const pb::Holding& says) {
  std::map<RouterId, std::optional<uint32_t>> convicts;
  for (int place = 0; place < says.convicted_size(); ++place) {
    if (!wire::is_router_id(says.convicted(place))) continue;
    std::optional<uint32_t>& generation = convicts[wire::router_id(says.convicted(place))];
    if (place < says.generations_size()) generation = says.generations(place);
  }
  return convicts;
}

// Null unless this key of that router stands convicted.
const Proof* conviction_of(RouterId router, uint32_t generation, const Accounts& accounts) {
  const auto shown = convictions_shown(accounts);
  const auto found = shown.find(router);
  if (found == shown.end()) return nullptr;
  const Scrutiny::Case& one = *found->second;
  const bool stands = one.standing == Standing::kProven || one.awaits_pardon || !accounts.scrutiny->key;
  return stands && one.proofs[0]->record.parties[0].generation >= generation ? one.proofs[0].get() : nullptr;
}

// The latest that a router asked has, or else the one in the evidence against it.
std::optional<wire::Certificate> certificate_of_convict(RouterId router, const Mesh& mesh, const Accounts& accounts) {
  const Proof* proof = conviction_of(router, 0, accounts);
  if (!proof) return std::nullopt;
  std::vector<pb::Signed> envelopes;
  for (const pb::Accusation& accusation : proof->record.message->finding().accusations())
    envelopes.insert(envelopes.end(), accusation.certificates().begin(), accusation.certificates().end());
  const Answers all = mesh.ask([&](const Contact& contact) { return contact.client.advertisement(number(router)); });
  for (const auto& [name, reply] : all.answers) {
    if (reply.contains("certificate") && reply["certificate"].is_string())
      envelopes.push_back(signed_in(reply["certificate"]));
  }
  std::optional<wire::Certificate> latest;
  for (const pb::Signed& envelope : envelopes) {
    const auto one = certified(envelope, accounts.scrutiny->key);
    if (one && one->id == router && (!latest || latest->serial < one->serial)) latest = one;
  }
  return latest && conviction_of(router, latest->generation, accounts) ? latest : std::nullopt;
}

// The operator's folder may have a later one than a router shows.
wire::Certificate latest_for(const wire::Certificate& shown, const Mesh& mesh, const Accounts& accounts) try {
  const auto file = mesh.operator_key().parent_path() / "routers" / shown.name / "router.cert";
  const auto filed = accounts.scrutiny->key ? certified(read_signed(file), accounts.scrutiny->key) : std::nullopt;
  return filed && filed->id == shown.id && filed->serial > shown.serial ? *filed : shown;
} catch (const BadInput&) {
  return shown;
}

// The other half of an even split may hold verdicts of its own.
bool hears_only_half(const Accounts& accounts, size_t signers) {
  return std::ranges::all_of(accounts.heard, [&](const Account& one) {
    return 2 * std::max({one.partition(), accounts.heard.size(), signers}) <= one.status->mesh_routers();
  });
}

// One that was not heard is taken to be where the others are.
bool is_cut_off(const std::string& signer, const Accounts& accounts) {
  const auto own = std::ranges::find(accounts.heard, signer, &Account::name);
  return own != accounts.heard.end() ? own->is_cut_off() : std::ranges::all_of(accounts.heard, &Account::is_cut_off);
}

}  // namespace

struct Signatures::Question {
  uint64_t challenge = 0;
  std::optional<std::chrono::steady_clock::time_point> sent;
  size_t asked = 0;
  size_t answers = 0;

  bool is_answered() const { return sent && answers >= asked; }
  bool has_had_its_time(Wait wait) const {
    const bool will_do = wait == Wait::kForMost && 2 * answers > asked;
    return sent && std::chrono::steady_clock::now() - *sent > (will_do ? kWaitForTheLast : kWaitForAnswers);
  }
};

// The items of a run that too few hold are asked about one by one, at the next try.
Names Signatures::in_runs(const Names& items) {
  Names fewer;
  std::map<bool, std::vector<std::string_view>> open;  // by whether they are of `congested`
  for (const std::string& item : items) {
    if (item.starts_with(wire::kDownItem)) {
      fewer.push_back(item);
      continue;
    }
    std::vector<std::string_view>& run = open[wire::is_congested_item(item)];
    run.push_back(item);
    if (run.size() < wire::kIdsInARun) continue;
    runs_[fewer.emplace_back(wire::run_item(run))].assign(run.begin(), run.end());
    run.clear();
  }
  for (const auto& [kind, run] : open) fewer.insert(fewer.end(), run.begin(), run.end());
  return fewer;
}

bool Signatures::collect(const std::map<std::string, Names>& items_by_asker, const Accounts& accounts, Wait wait) {
  Names askers;
  std::map<std::string, Names> asked;
  for (const auto& [asker, items] : items_by_asker) {
    askers.push_back(asker);
    asked[asker] = wait == Wait::kForMost && items.size() > kFewItems ? in_runs(items) : items;
  }
  const Answers all = mesh_.only(askers).ask([&](const Contact& asker) {
    return Json(ask(asker.client, asked.at(asker.name), accounts.scrutiny->key, wait));
  });
  return std::ranges::all_of(all.answers, [](const Answers::Answer& one) { return one.reply == true; });
}

bool Signatures::ask(const ControlClient& client, const Names& items, const std::optional<wire::OperatorKey>& key,
                     Wait wait) {
  std::vector<Question> open;
  for (const Names& part : in_queries(items)) {
    const uint64_t challenge = open.emplace_back().challenge = load<uint64_t>(fresh_secret().data());
    client.call({{"command", "canvass"}, {"challenge", challenge}, {"items", part}});
  }
  const auto deadline = std::chrono::steady_clock::now() + kWaitForAnswers + kQuerySpacing * open.size();
  bool has_all = true;
  for (Duration pause = 1ms; !open.empty(); pause = std::min<Duration>(pause * 3 / 2, 25ms)) {
    std::this_thread::sleep_for(pause);
    std::erase_if(open, [&](Question& question) {
      const bool is_last =
          question.sent ? question.has_had_its_time(wait) : std::chrono::steady_clock::now() > deadline;
      read_on(client, question, key);
      has_all &= question.is_answered() || !is_last;
      return question.is_answered() || is_last;
    });
  }
  return has_all;
}

// Throws ControlError at the first thing that a correct router would not have sent.
void Signatures::read_on(const ControlClient& client, Question& question, const std::optional<wire::OperatorKey>& key) {
  const Json reply =
      client.call({{"command", "canvass"}, {"challenge", question.challenge}, {"since", question.answers}});
  if (!reply.contains("query")) return;
  if (!question.sent) question.sent = std::chrono::steady_clock::now();
  question.asked = reply.at("asked");
  const std::string bytes = from_hex(reply.at("query").get<std::string>()).value_or("");
  const auto query = wire::read_query(as_bytes(bytes));
  if (!query || std::ranges::count(query->challenges(), question.challenge) == 0)
    throw ControlError("it answers another question");
  for (const Json& answer : reply.at("answers")) {
    const auto certificate = certified(signed_in(answer.at("certificate")), key);
    const auto says =
        certificate ? wire::open_holding(signed_in(answer.at("holding")), *certificate, as_bytes(bytes)) : std::nullopt;
    if (!says || ++question.answers > kMostAnswers) throw ControlError("it shows a false answer");
    const std::scoped_lock lock(mutex_);
    Signer& signer = signers_[{certificate->id, certificate->generation}];
    if (signer.certificate.serial <= certificate->serial) signer.certificate = *certificate;
    if (signer.latest.time_ms() <= says->time_ms()) signer.latest = *says;
    for (int item = 0; item < query->items_size(); ++item) {
      if (!wire::holds(*says, item)) continue;
      const auto run = runs_.find(query->items(item));
      run == runs_.end() ? void(signer.holds.insert(query->items(item)))
                         : signer.holds.insert(run->second.begin(), run->second.end());
    }
  }
}

// Finds f, and takes out the signers whose keys are dead.
void Signatures::weigh_keys(const Accounts& accounts, Support& support) {
  support.f = accounts.most_liars();
  if (!accounts.scrutiny->key) return;
  Credentials credentials(*accounts.scrutiny->key, mesh_.operator_key().parent_path());
  for (const auto& [key, signer] : signers_) credentials.add(signer.certificate.envelope);
  Names heard;
  for (const bool is_cut_off : {false, true}) {  // those may lack a pardon
    for (const Account& account : accounts.heard) {
      if (account.is_cut_off() == is_cut_off) heard.push_back(account.name);
    }
  }
  heard.resize(std::min(heard.size(), std::max(support.f, credentials.most_compromised().value_or(0)) + 1));
  ask_for_credentials(mesh_, heard, credentials);
  support.f = credentials.most_compromised().value_or(support.f);
  const verdict::ExcludedSet pardons(credentials.pardons(), 0);
  std::erase_if(signers_, [&](const auto& one) { return pardons.is_dead_key(one.first.first, one.first.second); });
}

// Whether their certificates lead to no other router, but through convicts to convicts. Those may be old, or of a site
// that has no link to the rest. So they must also take in every router heard, and most of the size that they give.
bool Signatures::are_all_but_convicts(const Accounts& accounts) const {
  std::vector<wire::Certificate> members;
  for (const auto& [key, signer] : signers_) members.push_back(latest_for(signer.certificate, mesh_, accounts));
  if (members.empty()) return false;
  const size_t mesh_size = std::ranges::max(members, {}, &wire::Certificate::mesh_size).mesh_size;
  for (size_t next = 0; next < members.size(); ++next) {
    for (const wire::Certificate::Link link : std::vector(members[next].links)) {
      if (std::ranges::count(members, link.neighbor, &wire::Certificate::id) > 0) continue;
      const auto convict = certificate_of_convict(link.neighbor, mesh_, accounts);
      if (!convict) return false;
      members.push_back(*convict);
    }
  }
  const auto is_member = [&](const Account& account) {
    return std::ranges::count(members, account.name, &wire::Certificate::name) > 0;
  };
  return 2 * members.size() > mesh_size && std::ranges::all_of(accounts.heard, is_member);
}

std::string Signatures::name_of(RouterId router) const {
  for (const auto& [key, signer] : signers_) {
    if (key.first == router) return signer.certificate.name;
    if (std::string name = signer.certificate.name_of(router); !name.empty()) return name;
  }
  return fmt::format("router #{}", number(router));
}

Support Signatures::weigh(const Accounts& accounts) {
  Support support;
  std::error_code denied;
  support.is_checked = accounts.scrutiny->key.has_value();
  support.has_folder = support.is_checked && is_directory(mesh_.operator_key().parent_path() / "routers", denied);
  weigh_keys(accounts, support);
  std::erase_if(signers_, [&](const auto& one) { return conviction_of(one.first.first, one.first.second, accounts); });
  const bool is_half = hears_only_half(accounts, signers_.size());
  const auto shown = convictions_shown(accounts);
  std::map<RouterId, size_t> not_shown;  // convictions, with the number of their signers
  for (auto one = signers_.begin(); one != signers_.end(); ++one) {
    const auto& [certificate, latest, holds] = one->second;
    if (const auto next = std::next(one); next != signers_.end() && next->first.first == certificate.id) continue;
    const double as_of = static_cast<double>(std::min<uint64_t>(latest.time_ms(), uint64_t{UINT32_MAX} * 1000)) / 1000;
    support.signers.push_back({certificate.name, number(certificate.id), as_of, holds});
    support.signers.back().exclusions = latest.exclusions();
    support.signers.back().is_cut_off = is_half || is_cut_off(certificate.name, accounts);
    for (const auto& [router, said] : convicts_in(latest)) {
      if (shown.contains(router)) {
        const std::vector<verdict::Record::Party>& blamed = shown.at(router)->proofs[0]->blamed;
        const uint32_t generation = said.value_or(blamed[0].generation);
        // Each conviction of one router is the same item, and the asker may have left that out of its query.
        Items& held = support.signers.back().holds;
        const std::string item = verdict::exclusion_id("convicted", blamed);
        generation == blamed[0].generation ? void(held.insert(item)) : void(held.erase(item));
        if (generation <= blamed[0].generation) continue;
      }
      ++not_shown[router];
      support.signers.back().holds_more = true;
    }
  }
  std::ranges::sort(support.signers, {}, &Support::Signer::name);
  const bool is_small = support.signers.size() <= support.f && are_all_but_convicts(accounts);
  support.needed = is_small ? support.signers.size() : support.f + 1;
  for (const auto& [router, signers] : not_shown) {
    if (signers >= support.needed) support.missed.push_back(name_of(router));
  }
  return support;
}

}  // namespace tallymesh::incident
