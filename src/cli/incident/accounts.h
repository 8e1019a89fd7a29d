// No router knows the whole of an incident: only an ingress knows whom it hurt, and each knows only its own timing.
// An account is what one router has to say, whether it is asked now or read from the records of a run.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <vector>

#include "operator/json.h"
#include "wire/messages.pb.h"

namespace tallymesh::incident {

using Names = std::vector<std::string>;

inline Names names_of(const google::protobuf::RepeatedPtrField<std::string>& field) {
  return {field.begin(), field.end()};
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

  void add_event(const Json& event);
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

struct Accounts {
  std::vector<Account> heard;
  std::vector<Silence> silent;
  Names set_aside;  // not believed: the convicted, or in a run's records the compromised
  std::function<std::optional<Exhibit>(const std::string& id)> exhibit;

  // Takes out the accounts of routers that most hold convicted, or that say so themselves: a pardon cuts off the old
  // key before it can hear the news, so that router goes on reporting a verdict that has ended.
  void set_aside_convicted();
  size_t witnesses() const;
};

// A router's word, with '_' for every character that means something in a path or to a shell.
std::string harmless(std::string word);

// "convicted:de" is kept in "convicted_de.evidence".
inline std::string evidence_file_name(const std::string& id) { return harmless(id) + ".evidence"; }

// Throws BadInput.
Json read_json(const std::filesystem::path& file);

// The accounts of the run's correct routers. Throws BadInput.
Accounts read_accounts(const std::filesystem::path& run_folder);

}  // namespace tallymesh::incident
