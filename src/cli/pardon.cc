// `tally pardon`: signs or hands over a pardon, once it has made sure that no other conviction falls with it.
#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/handover.h"
#include "cli/held_signatures.h"
#include "cli/incident/confirmation.h"
#include "cli/incident/lapses.h"
#include "cli/incident/map.h"
#include "cli/incident/reach.h"
#include "cli/incident/signed_map.h"
#include "cli/lab_program.h"
#include "cli/new_operator_key.h"
#include "cli/output.h"
#include "cli/respond.h"
#include "cli/target.h"
#include "operator/bad_input.h"
#include "operator/key_files.h"
#include "operator/key_folder.h"
#include "operator/keygen.h"
#include "operator/shown_name.h"
#include "wire/query.h"
#include "wire/signed.h"

namespace tallymesh::cli {
namespace {

namespace fs = std::filesystem;
using incident::Story;

struct PardonRequest {
  std::string router;
  std::string keys;
  std::string new_key;
  std::string file;
  incident::Names uphold;
  incident::Names lift;
  // Pardons although some routers are out of reach, and so gains the wait for them; that was not measured. Off, because
  // it can lift a conviction that only they hold. Turn it on if they will not be back in time, and the pardon matters
  // more than that. See journal/bugs/open/stale-pardon.md.
  bool despite_partition = false;
  bool has_new_terms = false;
  bool json = false;
};

// A router whose clock stood still during a pause cannot know how old its verdicts are. Its neighbours can tell it.
const incident::Accounts& gather_afresh(incident::Inquiry& inquiry, const PardonRequest& request, bool may_be_silent) {
  const incident::Names level = inquiry.mesh().call_roll();
  const incident::Accounts& accounts = may_be_silent ? inquiry.gather() : gather(inquiry);
  const auto is_level = [&](const incident::Account& one) { return std::ranges::count(level, one.name) > 0; };
  if (!request.despite_partition && std::ranges::none_of(accounts.heard, is_level)) {
    throw BadInput(
        "no router that was asked hears from its neighbours, and this pardon could lift a conviction that they "
        "know of; ask another router, or take the risk with --despite-partition");
  }
  return accounts;
}

// The generation of the key that the routers know it by; 0 if they do not.
uint32_t generation_in_use(const std::string& router, const incident::Mesh& mesh, const incident::Accounts& accounts) {
  const pb::Status map = map_of(mesh, accounts).value_or(pb::Status());
  const auto known = std::ranges::find(map.routers(), router, &pb::KnownRouter::name);
  return known == map.routers().end() ? 0 : known->generation();
}

// The pardons that have already killed the keys that this one kills.
std::set<std::string> forerunners_of(const pb::Pardon& terms, const verdict::Records& shown) {
  std::set<std::string> bodies;
  for (const auto& [key, held] : shown) {
    if (number(held.parties[0].id) == terms.router() && held.parties[0].generation >= terms.generation())
      bodies.insert(held.message->pardon().body());
  }
  return bodies;
}

std::optional<verdict::Record> record_of(const pb::Signed& pardon) {
  pb::Record message;
  *message.mutable_pardon() = pardon;
  return verdict::Record::read(message);
}

// A conviction may come while the pardon is being signed. It is too late to stop, but not to say so. One that a router
// has logged and did not yet hold looks as if it had ended, so only the pardons `shown` before say that it had.
void report_fallen(const pb::Signed& pardon, const incident::Names& given_up, const verdict::Records& shown,
                   const incident::Accounts& before, const incident::Accounts& after) {
  const auto record = record_of(pardon);
  if (!record) return;
  const verdict::ExcludedSet pardoned({{record->key, *record}}, 0);
  const std::string& router = record->parties[0].name;
  const verdict::ExcludedSet earlier(shown, 0);
  incident::Names fallen;
  std::string uphold;
  for (const Story& story : incident::verdicts_in(after)) {
    if (story.verdict != "convicted" || story.names(router) || std::ranges::count(given_up, story.routers[0]) > 0 ||
        before.scrutiny->standing(story.id) == incident::Standing::kTooFewWitnesses ||
        after.scrutiny->standing(story.id) != incident::Standing::kPardoned)
      continue;
    const incident::Proof& proof = *after.scrutiny->cases.at(story.id).proofs.at(0);
    if (!pardoned.voids(proof.record) || earlier.voids(proof.record)) continue;
    fallen.push_back(story.routers[0]);
    uphold += fmt::format(" --uphold {}:{}", story.routers[0], proof.blamed[0].generation);
  }
  if (fallen.empty()) return;
  throw ControlError(
      fmt::format("it has lifted the conviction of {}, which was told of too late; if a router that you trust has that "
                  "in its evidence folder, bring it back with `tally pardon{}`",
                  incident::in_words(fallen), uphold));
}

// One correct router would do, as it floods the pardon. Handing it to all of them also reaches across a split.
incident::Answers hand_to_all(const pb::Signed& pardon, const fs::path& file, const incident::Mesh& mesh) {
  incident::Answers all = mesh.ask([&](const incident::Contact& router) {
    router.client.pardon(pardon);
    return Json();
  });
  if (all.answers.empty()) {
    throw ControlError(fmt::format("no router confirmed the pardon ({}); try again with `tally pardon --file {}`",
                                   all.silent.at(0).why, file.string()));
  }
  return all;
}

// Even across a partition that the operator knows of, it takes time to reach the routers on this side.
incident::Confirmation reach_of(const pb::Signed& pardon, const incident::Mesh& mesh,
                                const incident::Accounts& accounts) {
  const verdict::Record record = record_of(pardon).value();
  const verdict::Record::Party& subject = record.parties[0];
  const pb::Pardon terms = wire::peek<pb::Pardon>(pardon).value();
  const bool only_kills_keys = subject.generation > 0 && terms.upheld().empty() && terms.lifted().empty();
  const std::string item =
      only_kills_keys ? wire::dead_key_item(terms.router(), terms.generation() - 1) : wire::record_item(record.key);
  return confirm({.item = item, .about = subject.generation == 0 ? "" : subject.name}, mesh, accounts);
}

void require_all_reached(const incident::Confirmation& reach, const std::string& meaning, const fs::path& file) {
  std::ranges::for_each(reach.caveats(), print_warning);
  if (reach.is_whole()) return;
  throw ControlError(fmt::format(
      "the pardon is signed and handed over, but not confirmed {}: {}. They get it when a link to them works; to "
      "check, or to hand it to one of them, run `tally pardon --file {}`",
      reach.where(), meaning, file.string()));
}

// `shown` are the pardons that the routers had before. `done` has what only its signer knows.
void submit(const pb::Signed& pardon, const fs::path& file, const PardonRequest& request, const incident::Mesh& mesh,
            const incident::Accounts& before, const verdict::Records& shown, Handover done = {}) {
  const pb::Pardon terms = wire::peek<pb::Pardon>(pardon).value();
  const std::set<std::string> forerunners = forerunners_of(terms, shown);
  const bool was_known = !forerunners.empty();
  std::tie(done.router, done.generation, done.file, done.was_known) =
      std::tuple(terms.name(), terms.generation(), file, was_known);
  done.answers = hand_to_all(pardon, file, mesh);
  incident::Inquiry afterwards(mesh);
  const incident::Accounts& accounts = afterwards.gather();
  done.reach = reach_of(pardon, mesh, accounts);
  if (request.json) print_json(done.json());
  for (const Story& story : blame_on(terms.name(), accounts)) {
    if (story.needs_warning() && (story.is_minority || accounts.scrutiny->key)) continue;  // they lag, or lie
    throw ControlError(fmt::format("{} is still {}: {} kills only keys before generation {}; sign a new pardon",
                                   story.subject(), story.verdict, file.string(), terms.generation()));
  }
  // The key that goes with a new pardon may have been installed first.
  const uint32_t in_use = generation_in_use(terms.name(), mesh, accounts);
  if (in_use > terms.generation() || (in_use == terms.generation() && was_known)) {
    throw ControlError(fmt::format(
        "{} was handed over before, and {}; the key that {} uses now, of generation {}, stays alive; if you meant that "
        "one, sign a new pardon from the latest folder",
        file.string(),
        done.reach.is_whole()
            ? "has killed the earlier keys at every router"
            : fmt::format("is not confirmed {}: there the earlier keys may still live", done.reach.where()),
        terms.name(), in_use));
  }
  // The maps may lack a router that is off, or its latest key. The same file may come again because a first try timed
  // out.
  if (was_known && forerunners != std::set{pardon.body()}) {
    throw ControlError(fmt::format(
        "another pardon had killed the same keys of {0}, and {1} adds nothing: any key of generation {2} or "
        "later stays alive; if you meant such a one, sign a new pardon",
        terms.name(), file.string(), terms.generation()));
  }
  if (!request.json) print_handover(done);
  if (!was_known) {
    for (const incident::Lapse& lapse : incident::lapses_in(accounts))
      print_warning(lapse.warning() + " " + lapse.advice());
    report_fallen(pardon, request.lift, shown, before, accounts);
  }
  if (!request.json) print_next_steps(done);
  require_all_reached(done.reach, "there the old key of " + terms.name() + " may still live", file);
}

// Of the key of `router` that the verdict is against. A pardon cannot be taken back, so it rests on no router's word.
uint32_t generation_blamed(const Story& story, const std::string& router, const incident::Mesh& mesh,
                           const incident::Accounts& accounts) {
  const auto proof = mesh.evidence(story.id, accounts);
  if (!proof || !proof->is_verified) {
    throw BadInput(
        fmt::format("no router proves {} under the key in --keys; check that folder, or ask other routers", story.id));
  }
  return std::ranges::find(proof->blamed, router, &verdict::Record::Party::name)->generation;
}

// The convictions of other routers that the operator has not given up. Each may rest on the key that is about to die,
// and would fall with it. Routers cannot tell one that is not upheld from one that the dead key made up afterwards.
std::vector<Story> at_stake(const std::string& router, const PardonRequest& request, const incident::Mesh& mesh,
                            const incident::Accounts& accounts, const verdict::Records& shown) {
  std::vector<Story> stories = blame_on("", accounts);
  std::erase_if(stories, [&](const Story& story) { return story.verdict != "convicted" || story.names(router); });
  std::set<std::string> suspects{router};
  for (const Story& story : stories) suspects.insert(story.routers[0]);
  suspects.insert(request.lift.begin(), request.lift.end());
  const incident::Names missing =
      request.despite_partition ? incident::Names() : out_of_touch(mesh, accounts, shown, suspects);
  if (!missing.empty()) {
    throw BadInput(fmt::format(
        "the routers asked are out of touch with {}, and this pardon could lift a conviction that is known only "
        "there; add a --socket for a router on that side, or take the risk with --despite-partition",
        incident::in_words(missing)));
  }
  std::erase_if(stories, [&](const Story& story) { return std::ranges::count(request.lift, story.routers[0]) > 0; });
  return stories;
}

[[noreturn]] void refuse_in_doubt(const Story& story, const incident::Accounts& accounts) {
  throw BadInput(
      fmt::format("only {} of {} routers hold {}, and this pardon could lift it; see `tally agree`, and ask more "
                  "routers, or give it up with --lift {}",
                  story.holders, accounts.witnesses(), story.id, story.routers[0]));
}

// Evidence that verifies may still be void, or date from a smaller f.
void require_proven(const std::string& router, const incident::Accounts& accounts) {
  const Story gravest = blame_on(router, accounts).at(0);
  if (gravest.needs_warning())
    throw BadInput(doubt_about(gravest, accounts) + " A pardon that is already signed is handed over with --file");
}

void require_keys(const std::string& folder) {
  if (folder.empty())
    throw BadInput("a pardon is signed with the operator's key; add --keys DIR, the folder that `tally keygen` wrote");
}

// Dead keys could convict a correct router for good, once a pardon upholds it.
Ruling ruling_in(const PardonRequest& request, const fs::path& keys, const incident::Accounts& accounts) {
  Ruling ruling = read_ruling(keys, request.uphold, request.lift);
  for (const auto& [name, generation] : ruling.upheld) {
    if (!incident::lapses_in(accounts, name).empty() || !blame_on("convicted:" + name, accounts).empty()) continue;
    throw BadInput(fmt::format(
        "no router that was asked holds {0} convicted or lapsed; ask one that does, or if you are sure, sign with "
        "`tally keygen --uphold {0}`",
        name));
  }
  return ruling;
}

// A liar may have made up the name of a convict, and the operator must still be able to give that one up.
bool can_sign_for(const std::string& router, const fs::path& keys, const incident::Accounts& accounts) {
  return generation_in(keys, router) > 0 ||
         accounts.scrutiny->standing("convicted:" + router) >= incident::Standing::kTooFewWitnesses;
}

void pardon_deployed(const PardonRequest& request, incident::Mesh mesh, const incident::Accounts& accounts) {
  require_keys(request.keys);
  const uint32_t generation = generation_in(request.keys, request.router);
  require_proven(request.router, accounts);
  mesh.set_operator_key(fs::path(request.keys) / "operator.pub");
  const Story gravest = blame_on(request.router, accounts).at(0);
  const uint32_t blamed = generation_blamed(gravest, request.router, mesh, accounts);
  if (generation == 0)
    throw BadInput(request.keys,
                   "this folder lacks the certificate of " + request.router + "; copy in its router.cert");
  if (generation < blamed)
    throw BadInput(request.keys, "this folder is older than the last pardon of " + request.router + "; use the latest");
  const std::vector<pb::Signed> held = certificates_held_by(mesh);
  KeyFolder::without_secret(request.keys).require_no_later_terms(held);
  Ruling ruling = ruling_in(request, request.keys, accounts);
  std::erase_if(ruling.lifted, [&](const std::string& name) {
    return name == request.router || !can_sign_for(name, request.keys, accounts);
  });
  // So that its evidence still verifies once its witnesses' keys have been replaced too.
  if (gravest.verdict == "convicted") ruling.upheld[request.router] = blamed;
  const verdict::Records shown = incident::pardons_shown_by(mesh, accounts.scrutiny->key);
  incident::Names names;
  for (const Story& story : at_stake(request.router, request, mesh, accounts, shown)) {
    if (story.is_minority) refuse_in_doubt(story, accounts);
    const std::string& name = names.emplace_back(story.routers[0]);
    if (story.needs_warning()) {  // to uphold it could let dead keys convict a correct router
      throw BadInput(fmt::format("{} Hand over any pardon that voids it with --file, or give it up with --lift {}",
                                 doubt_about(story, accounts), name));
    }
    ruling.upheld[name] = generation_blamed(story, name, mesh, accounts);
  }
  const Replacement replacement = replace_key(request.keys, request.router, ruling, request.new_key);
  submit(replacement.pardon, replacement.pardon_file, request, mesh, accounts, shown,
         {.upheld = names, .router_folder = replacement.router_folder});
}

// No conviction can fall by a pardon that kills no key, so no router need be in touch but one that takes it.
void hand_over_ruling(const fs::path& file, const PardonRequest& request, const incident::Mesh& mesh) {
  const pb::Signed ruling = read_signed(file);
  Handover done{.file = file, .answers = hand_to_all(ruling, file, mesh)};
  if (!request.json) print_line(takers_text(done.answers) + " It kills no key, and only upholds or lifts.");
  incident::Inquiry afterwards(mesh);
  done.reach = reach_of(ruling, mesh, afterwards.gather());
  if (request.json) print_json(done.json());
  require_all_reached(done.reach, "there it may not count yet", file);
}

void rule_on_convictions(const PardonRequest& request, const Target& target) {
  const std::string keys = target.lab_folder().empty() ? request.keys : target.lab_folder().string();
  require_keys(keys);
  confirm_rotation(keys, target, request.despite_partition);
  incident::Inquiry inquiry(target.whole_mesh(keys));
  hand_over_ruling(sign_ruling(keys, ruling_in(request, keys, gather(inquiry))), request, inquiry.mesh());
}

// Whoever signed it asked no router, and the mesh may have convicted others since.
void hand_over(const PardonRequest& request, const Target& target) {
  const pb::Signed pardon = read_signed(request.file);
  const auto terms = wire::peek<pb::Pardon>(pardon);
  if (!terms) throw BadInput(request.file, "this is not a pardon; `tally pardon ROUTER` writes one");
  incident::Mesh mesh = target.whole_mesh(request.keys);
  if (!request.keys.empty()) mesh.set_operator_key(fs::path(request.keys) / "operator.pub");
  if (terms->generation() == 0) return hand_over_ruling(request.file, request, mesh);
  incident::Inquiry inquiry(mesh);
  const incident::Accounts& accounts = gather_afresh(inquiry, request, request.despite_partition);
  const verdict::Records shown = incident::pardons_shown_by(mesh, accounts.scrutiny->key);
  require_present_terms(*terms, request.keys, certificates_held_by(mesh), accounts.scrutiny->key,
                        request.has_new_terms);
  PardonRequest as_signed = request;
  for (const Story& story : at_stake(terms->name(), request, mesh, accounts, shown)) {
    const auto proof = mesh.evidence(story.id, accounts);
    if (!proof) refuse_in_doubt(story, accounts);
    const auto& [id, generation, name] = proof->blamed[0];
    const auto upheld = terms->upheld().find(number(id));
    if (upheld != terms->upheld().end() && upheld->second == generation) continue;
    const auto lifted = terms->lifted().find(number(id));
    if (lifted != terms->lifted().end() && lifted->second >= generation) {
      as_signed.lift.push_back(name);
      continue;
    }
    if (story.is_minority) refuse_in_doubt(story, accounts);
    throw BadInput(request.file,
                   fmt::format("this could lift the conviction of {0}; if tally-verify accepts its evidence with all "
                               "earlier pardons, sign again with --uphold {0}:{1}; or give it up with --lift {0}",
                               name, generation));
  }
  submit(pardon, request.file, as_signed, mesh, accounts, shown);
}

void pardon(const PardonRequest& request, const Target& target) {
  if (!target.noc_mesh_file().empty())  // the routers would refuse it too, but only once it was signed
    throw BadInput("the NOC's listener is read-only; a pardon needs a router's own control socket, with --socket");
  if (!request.file.empty()) return hand_over(request, target);
  if (request.router.empty() && !(request.uphold.empty() && request.lift.empty()))
    return rule_on_convictions(request, target);
  if (request.router.empty()) throw BadInput("name the router to pardon, or give --file");
  if (!request.keys.empty()) confirm_rotation(request.keys, target, request.despite_partition);
  const incident::Mesh mesh = target.whole_mesh(request.keys);
  incident::Inquiry inquiry(mesh);
  // A pardon kills a key, so a slip of the finger would take a healthy router off the mesh.
  const incident::Accounts& accounts = gather_afresh(inquiry, request, /*may_be_silent=*/false);
  const std::vector<Story> blame = blame_on(request.router, accounts);
  if (blame.empty() || !blame[0].names(request.router)) {
    throw BadInput(
        fmt::format("no accusation or conviction names '{}'; see `tally show exclusions`, or to change a key all the "
                    "same, `tally keygen --help`",
                    request.router));
  }
  if (parse_shown_name(request.router).id)
    throw BadInput("a later router has its name; end its verdicts with `tally keygen --retire " + request.router + "`");
  if (target.lab_folder().empty()) return pardon_deployed(request, inquiry.mesh(), accounts);
  if (!request.uphold.empty())
    throw BadInput("in a lab, give --uphold in a command of its own, with no router to pardon");
  require_proven(request.router, accounts);
  do_in_lab(target.lab_folder(), Json{{"pardon", {request.router}}}.dump());
  if (request.json) return print_json(Handover{request.router}.json());
  print_line(request.router + " is pardoned, and restarts with a new key.");
}

}  // namespace

void add_pardon_commands(CLI::App& app, int& /*status*/) {
  CLI::App* command =
      add_command(app, "pardon", "Readmit a repaired router: give it a new key, and void the evidence against the old",
                  "tally pardon kansas-city --keys mesh --socket denver.sock");
  auto request = std::make_shared<PardonRequest>();
  auto* router =
      command->add_option("ROUTER", request->router, "A convicted router, or one in an accused link or segment");
  command->add_option("--keys", request->keys, "The folder that `tally keygen` wrote; a lab needs none")
      ->type_name("DIR")
      ->envname("TALLY_KEYS");
  command->add_option("--new-key", request->new_key, "The public half of a key that the router has made itself")
      ->type_name("KEY")
      ->needs(router);
  command->add_option("--file", request->file, "Hand over a pardon that was signed elsewhere")
      ->type_name("FILE")
      ->excludes(router);
  command->add_option("--uphold", request->uphold, "A lapsed router, whose conviction is to come back; needs no ROUTER")
      ->type_name("NAME[:GENERATION]")
      ->allow_extra_args(false)
      ->excludes("--file");
  command->add_option("--lift", request->lift, "A lapsed router to readmit, or a convicted one that need not be upheld")
      ->type_name("ROUTER")
      ->allow_extra_args(false);
  command->add_flag("--despite-partition", request->despite_partition,
                    "Even if that lifts convictions that are known only to routers out of reach");
  command
      ->add_flag("--new-terms", request->has_new_terms, "Even if the new key has other links or prefixes than the old")
      ->needs("--file");
  command->add_flag("--json", request->json, "Print JSON");
  command->callback([request, target = add_target_to_change(*command)] { pardon(*request, *target); });
}

}  // namespace tallymesh::cli
