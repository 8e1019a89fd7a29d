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

constexpr Duration kWaitForAnswers = 1s;     // since the query left, or the last came
constexpr Duration kLongestRoundTrip = 4s;   // which is added to that: a router forgets a query after 5 s
constexpr Duration kWaitForTheLast = 200ms;  // then most of them will do, at the first try
constexpr Duration kQuerySpacing = 500ms;    // at a router that is asked all the time
constexpr size_t kMostQueries = 8;           // that a router sends at once
constexpr size_t kRoomForOtherTools = 512;   // bytes of a query, for the challenges of those that ask the same
constexpr size_t kFewItems = 128;            // that fit one query as they are
constexpr size_t kLongestWideQuery = 1024;   // bytes of items that go to most of the mesh
constexpr size_t kMostAnswers = 2 * limits::kHighestF + 1;  // unless more routers are asked for
constexpr Duration kTimePerRouter = 25ms;                   // that it takes to ask them all along one chain of relays
constexpr Duration kLongestPoll = 30s;

size_t bytes_in_query(const std::string& item) { return item.size() + 3; }

// Proven blame goes first, so that nothing which is made up crowds it out.
Names gravest_of(Names items, const Scrutiny& scrutiny) {
  std::stable_partition(items.begin(), items.end(),
                        [&](const std::string& id) { return scrutiny.standing(id) == Standing::kProven; });
  size_t bytes = 0;
  std::erase_if(items, [&](const std::string& item) { return (bytes += bytes_in_query(item)) > kLongestWideQuery; });
  return items;
}

// Always one, even without items. What does not fit stays unproven.
std::vector<Names> in_queries(const Names& items) {
  std::vector<Names> queries(1);
  size_t bytes = 0;
  for (const std::string& item : items) {
    const size_t size = bytes_in_query(item);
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

using Convictions = std::map<RouterId, const Scrutiny::Case*>;

// The evidence of each conviction that a router shows as in force, by its convict. Not that which is forged,
// or given under another name.
Convictions convictions_shown(const Accounts& accounts) {
  Convictions found;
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

// A signer lists its convictions, whether the asker has put them to it or not. Returns those that are not shown.
std::vector<RouterId> weigh_convictions(const Convictions& shown, Support::Signer& signer) {
  auto convicts = convicts_in(signer.says);
  for (const auto& [router, one] : shown) {
    const std::vector<verdict::Record::Party>& blamed = one->proofs[0]->blamed;
    const std::string item = verdict::exclusion_id("convicted", blamed);
    signer.lacks.insert(item);
    const auto said = convicts.find(router);
    if (said == convicts.end()) continue;
    // Each conviction of one router is the same item.
    const uint32_t generation = said->second.value_or(blamed[0].generation);
    generation == blamed[0].generation ? void(signer.holds.insert(item)) : void(signer.holds.erase(item));
    if (generation <= blamed[0].generation) convicts.erase(said);
  }
  signer.holds_more = !convicts.empty();
  std::vector<RouterId> more;
  more.reserve(convicts.size());
  for (const auto& [router, generation] : convicts) more.push_back(router);
  return more;
}

// Null unless this key of that router stands convicted.
const Proof* conviction_of(RouterId router, uint32_t generation, const Convictions& shown, const Accounts& accounts) {
  const auto found = shown.find(router);
  if (found == shown.end()) return nullptr;
  const Scrutiny::Case& one = *found->second;
  const bool stands = one.standing == Standing::kProven || one.awaits_pardon || !accounts.scrutiny->key;
  return stands && one.proofs[0]->record.parties[0].generation >= generation ? one.proofs[0].get() : nullptr;
}

// The latest that a router asked has, or else the one in the evidence against it.
std::optional<wire::Certificate> certificate_of_convict(RouterId router, const Mesh& mesh, const Accounts& accounts) {
  const Convictions shown = convictions_shown(accounts);
  const Proof* proof = conviction_of(router, 0, shown, accounts);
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
  return latest && conviction_of(router, latest->generation, shown, accounts) ? latest : std::nullopt;
}

// The operator's folder may have a later one than a router shows.
wire::Certificate latest_for(const wire::Certificate& shown, const Mesh& mesh, const Accounts& accounts) try {
  const auto file = mesh.operator_key().parent_path() / "routers" / shown.name / "router.cert";
  const auto filed = accounts.scrutiny->key ? certified(read_signed(file), accounts.scrutiny->key) : std::nullopt;
  return filed && filed->id == shown.id && filed->serial > shown.serial ? *filed : shown;
} catch (const BadInput&) {
  return shown;
}

}  // namespace

struct Signatures::Question {
  uint64_t challenge = 0;
  size_t most_answers = 0;
  std::optional<std::chrono::steady_clock::time_point> news;  // that it has left, or of an answer
  size_t asked = 0;
  size_t answers = 0;
  Duration round_trip{};

  bool is_answered() const { return news && answers >= asked; }
  bool has_had_its_time(Wait wait) const {
    const bool will_do = wait == Wait::kForMost && 2 * answers > asked;
    return news &&
           std::chrono::steady_clock::now() - *news > (will_do ? kWaitForTheLast : kWaitForAnswers + round_trip);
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

std::vector<Signatures::Query> Signatures::queries_for(const Names& items, const Accounts& accounts, Wait wait,
                                                       size_t routers) {
  std::vector<Query> queries;
  if (routers > 0) queries.push_back({gravest_of(items, *accounts.scrutiny), routers});
  if (routers > 0 && queries[0].items.size() == items.size()) return queries;
  for (Names& part : in_queries(wait == Wait::kForMost && items.size() > kFewItems ? in_runs(items) : items))
    queries.push_back({std::move(part)});
  return queries;
}

bool Signatures::collect(const std::map<std::string, Names>& items_by_asker, const Accounts& accounts, Wait wait,
                         size_t routers) {
  Names askers;
  std::map<std::string, std::vector<Query>> queries;
  for (const auto& [asker, items] : items_by_asker)
    queries[askers.emplace_back(asker)] = queries_for(items, accounts, wait, routers);
  const Answers all = mesh_.only(askers).ask(
      [&](const Contact& asker) { return Json(ask(asker.client, queries.at(asker.name), accounts, wait)); });
  return std::ranges::all_of(all.answers, [](const Answers::Answer& one) { return one.reply == true; });
}

// A query to many routers may wait for another tool's to leave, and then takes as long itself.
bool Signatures::ask(const ControlClient& client, const std::vector<Query>& queries, const Accounts& accounts,
                     Wait wait) {
  std::vector<Question> open;
  for (const auto& [items, routers] : queries) {
    const auto challenge = load<uint64_t>(fresh_secret().data());
    open.push_back({challenge, std::max(routers, kMostAnswers)});
    client.call({{"command", "canvass"}, {"challenge", challenge}, {"items", items}, {"routers", routers}});
  }
  const size_t routers = queries[0].routers == 0 ? 0 : accounts.size_of_mesh();
  const Duration longest_poll = std::min<Duration>(kTimePerRouter * routers, kLongestPoll);
  const auto leaves_by =
      std::chrono::steady_clock::now() + kWaitForAnswers + kQuerySpacing * open.size() + longest_poll;
  const auto ends_by = leaves_by + longest_poll + kWaitForAnswers;
  bool has_all = true;
  for (Duration pause = 1ms; !open.empty(); pause = std::min<Duration>(pause * 3 / 2, 25ms)) {
    std::this_thread::sleep_for(pause);
    std::erase_if(open, [&](Question& question) {
      const size_t answers = question.answers;
      const bool is_overdue =
          std::chrono::steady_clock::now() > (question.news ? ends_by + question.round_trip : leaves_by);
      const bool was_quiet = question.has_had_its_time(wait);
      read_on(client, question, accounts.scrutiny->key);
      const bool is_last = is_overdue || (was_quiet && question.answers == answers);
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
  if (!question.news) question.news = std::chrono::steady_clock::now();
  question.asked = reply.at("asked");
  question.round_trip = std::min<Duration>(reply.value("round_trip_ms", uint32_t{0}) * 1ms, kLongestRoundTrip);
  const std::string bytes = from_hex(reply.at("query").get<std::string>()).value_or("");
  const auto query = wire::read_query(as_bytes(bytes));
  if (!query || std::ranges::count(query->challenges(), question.challenge) == 0)
    throw ControlError("it answers another question");
  for (const Json& answer : reply.at("answers")) {
    if (++question.answers > question.most_answers) throw ControlError("it shows too many answers");
    const auto certificate = certified(signed_in(answer.at("certificate")), key);
    if (!certificate) continue;  // it may be of a later operator.pub than the one at hand
    const auto says = wire::open_holding(signed_in(answer.at("holding")), *certificate, as_bytes(bytes));
    if (!says) throw ControlError("it shows a false answer");
    question.news = std::chrono::steady_clock::now();
    const std::scoped_lock lock(mutex_);
    Signer& signer = signers_[{certificate->id, certificate->generation}];
    if (signer.certificate.serial <= certificate->serial) signer.certificate = *certificate;
    if (signer.latest.time_ms() <= says->time_ms()) signer.latest = *says;
    for (int item = 0; item < query->items_size(); ++item) {
      const auto run = runs_.find(query->items(item));
      if (run == runs_.end()) signer.asked.insert(query->items(item));
      if (!wire::holds(*says, item)) continue;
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
  const size_t enough = std::max(support.f, credentials.most_compromised().value_or(0)) + 1;
  if (ask_for_credentials(mesh_.only(heard), enough, credentials).answers.empty()) signers_.clear();  // any may be dead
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

std::vector<wire::Certificate> Signatures::certificates() const {
  std::vector<wire::Certificate> all;
  all.reserve(signers_.size());
  for (const auto& [key, signer] : signers_) all.push_back(signer.certificate);
  return all;
}

Support Signatures::weigh(const Accounts& accounts) {
  Support support;
  std::error_code denied;
  support.is_checked = accounts.scrutiny->key.has_value();
  support.has_folder = support.is_checked && is_directory(mesh_.operator_key().parent_path() / "routers", denied);
  weigh_keys(accounts, support);
  const Convictions shown = convictions_shown(accounts);
  std::erase_if(signers_,
                [&](const auto& one) { return conviction_of(one.first.first, one.first.second, shown, accounts); });
  std::map<RouterId, size_t> not_shown;  // convictions, with the number of their signers
  for (auto one = signers_.begin(); one != signers_.end(); ++one) {
    const auto& [certificate, latest, holds, asked] = one->second;
    if (const auto next = std::next(one); next != signers_.end() && next->first.first == certificate.id) continue;
    const double as_of = static_cast<double>(std::min<uint64_t>(latest.time_ms(), uint64_t{UINT32_MAX} * 1000)) / 1000;
    support.signers.push_back({certificate.name, number(certificate.id), as_of, holds, asked, latest});
    for (const RouterId router : weigh_convictions(shown, support.signers.back())) ++not_shown[router];
  }
  std::ranges::sort(support.signers, {}, &Support::Signer::name);
  for (Support::Signer& signer : support.signers) {
    for (const std::string& item : signer.holds) {
      support.holders[item].push_back(signer.name);
      signer.lacks.erase(item);
    }
  }
  const bool is_small = support.signers.size() <= support.f && are_all_but_convicts(accounts);
  support.needed = is_small ? support.signers.size() : support.f + 1;
  for (const auto& [router, signers] : not_shown) {
    if (signers >= support.needed) support.missed.push_back(name_of(router));
  }
  return support;
}

}  // namespace tallymesh::incident
