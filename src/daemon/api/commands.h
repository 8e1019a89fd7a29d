// The operator's commands, as operator/control_client.h lists them.
#pragma once

#include <functional>

#include "daemon/process.h"
#include "daemon/store/event_log.h"
#include "operator/daemon_config.h"
#include "router/router.h"

namespace tallymesh {

struct CommandTarget {
  Router& router;
  const EventLog& events;
  const DaemonConfig& config;
  std::function<ProcessStatus()> process;
};

// Such a command is confirmed only once all that the router has written so far is synced. That covers a repeat, which
// writes nothing itself.
bool changes_the_router(const Json& request);

// All but `reload` and `customer`, whose answers must wait. A refusal is thrown.
Json run_command(const CommandTarget& target, const Json& request);

// The same for a NOC, which is refused all but questions. The function that is returned runs once, on any thread.
std::function<Json()> answer_question(const CommandTarget& target, const Json& request);

}  // namespace tallymesh
