// tallyd's log: one JSON object a line on standard error, for journald and whatever reads it.
#pragma once

#include <spdlog/common.h>

#include "operator/json.h"

namespace tallymesh {

using LogLevel = spdlog::level::level_enum;

void set_log_level(const std::string& name);

// `fields` is an object that says what happened under "event". Any thread may log, and none waits: a reader that is a
// megabyte behind loses lines.
void write_log(LogLevel level, const Json& fields);
// The same, from the object's line.
void write_log_line(LogLevel level, std::string_view line);
bool is_logged(LogLevel level);

// Before the process ends. Adds a plain line, if any, and gives the reader a second for what is left.
void finish_log(const std::string& last_words = "");

}  // namespace tallymesh
