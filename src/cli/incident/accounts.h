// No router knows the whole of an incident: only an ingress knows whom it hurt, and each knows only its own timing.
// An account is what one router has to say, whether it is asked now or read from the records of a run.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "cli/incident/keys.h"
#include "cli/incident/support.h"
#include "control/ledger/excluded_set.h"
#include "operator/evidence_file.h"
#include "operator/json.h"
#include "wire/messages.pb.h"

namespace tallymesh::incident {

inline Names names_of(const google::protobuf::RepeatedPtrField<std::string>& field) {
  return {field.begin(), field.end()};
}

inline bool is_blame(std::string_view verdict) { return verdict == "accused" || verdict == "convicted"; }
// Shown in place of a verdict or a link's state, if nothing bears it out.
inline constexpr std::string_view kUnproven = "unproven";

// The first of those whose key most have. There must be one.
template <typename Item, typename Key>
const Item& commonest(const std::vector<Item>& all, Key key) {
  std::map<std::remove_cvref_t<std::invoke_result_t<Key, const Item&>>, size_t> votes;
  for (const Item& one : all) ++votes[std::invoke(key, one)];
  return *std::ranges::max_element(all, {}, [&](const Item& one) { return votes[std::invoke(key, one)]; });
}

struct TimedEvent {
  double t = 0;  // Unix seconds
  pb::Event event;
};

// Epochs and ledger writes, which come all the time and tell no story.
bool is_routine(const Json& event);

struct Account {
  std::string name;
  std::optional<pb::Status> status;  // absent for a router that was dead when its run ended
  std::vector<TimedEvent> events;    // oldest first, without the routine ones
  bool is_on_panel = true;           // else it was asked for its status only: see panel.h
  Json process;                      // as in a status, of a router that is asked now
  std::vector<pb::Spell> spells;     // likewise, on the panel: its ledger's dates, which go before its events'

  void add_event(const Json& event);
  // Forgets the oldest beyond so many.
  void keep_events(size_t most);
  bool holds(const std::string& id) const;
  // By its own word: how many routers it is joined to, with itself and without convicts; and whether most are not.
  size_t partition() const;
  bool is_cut_off() const { return status && 2 * partition() < status->mesh_routers(); }
};

struct Silence {
  std::string router;
  std::string why;
};
inline void to_json(Json& json, const Silence& silence) { json = {{"router", silence.router}, {"why", silence.why}}; }
using tallymesh::to_json;

struct Exhibit {
  pb::Evidence evidence;
  std::string check;  // the shell command that verifies it
};

struct Proof {
  std::string bytes;  // of the evidence file
  std::vector<verdict::Record::Party> blamed;
  bool is_verified = false;  // by its signatures, and at the f of its own certificates
  verdict::Record record;
};

// Of the best evidence that any router handed over for a verdict.
enum class Standing : uint8_t { kNone, kUnsigned, kOfANamesake, kTooFewWitnesses, kPardoned, kProven };

// What is signed, of all that running routers say of blame.
struct Scrutiny {
  struct Case {
    Standing standing = Standing::kNone;
    std::vector<std::shared_ptr<const Proof>> proofs;  // the best first
    // It is voided only by a pardon in the folder that no router asked has, and more than f hold it: so a correct one
    // does.
    bool awaits_pardon = false;
  };
  std::map<std::string, Case> cases;       // by id
  std::optional<size_t> most_compromised;  // f, by the operator's certificates
  std::optional<wire::OperatorKey> key;    // the operator's
  std::string key_file;                    // empty if no key is at hand
  // By id, what is signed of the verdicts without blame. Absent if a vote will do: see declarations.h.
  std::optional<std::map<std::string, verdict::Exclusion>> declared;

  // With `keys`, evidence against other keys is none.
  Standing standing(const std::string& id, const Keys& keys = {}) const;
  bool awaits_pardon(const std::string& id) const { return cases.contains(id) && cases.at(id).awaits_pardon; }
};

struct Accounts {
  std::vector<Account> heard;
  std::vector<Silence> silent;
  Names set_aside;  // not believed: the convicted, or in a run's records the compromised
  std::function<std::optional<Exhibit>(const std::string& id, const Keys& keys)> exhibit;
  std::vector<Account> convicts;     // the accounts of the running routers that are set aside
  std::optional<Scrutiny> scrutiny;  // absent for a run, of which only the correct routers are read
  std::optional<Support> support;    // absent unless these come from a Briefing

  // Takes out the accounts of routers that are proven convicted, unless no other holds that. Also of those that hold
  // their own conviction though it is pardoned: a pardon cuts off the old key before it can hear the news.
  void set_aside_convicted();
  // A router that fails a later question is no witness for the answer.
  void count_as_silent(const std::vector<Silence>& more);
  size_t witnesses() const;
  size_t size_of_mesh() const;  // without convicts, by the middle one of their words
  Names observers() const;      // those that say that they are in observe-only mode
  // How many of those heard may lie.
  size_t most_liars() const;
  bool may_be_behind() const { return support && support->may_be_behind(); }
  // Whether this verdict or link's state needs signers, and has too few.
  bool lacks_signers(const std::string& item) const;
  bool is_too_new(const std::string& item) const { return support && support->too_new.contains(item); }
};

// Throws BadInput.
Json read_json(const std::filesystem::path& file);

// The accounts of the run's correct routers. Throws BadInput.
Accounts read_accounts(const std::filesystem::path& run_folder);

}  // namespace tallymesh::incident
