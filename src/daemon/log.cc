#include "daemon/log.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

namespace tallymesh {
namespace {

spdlog::logger& logger() {
  static spdlog::logger instance = [] {
    spdlog::logger made("tallyd", std::make_shared<spdlog::sinks::stderr_sink_mt>());
    made.set_pattern(R"({"time":"%Y-%m-%dT%H:%M:%S.%eZ","level":"%l",%v})", spdlog::pattern_time_type::utc);
    return made;
  }();
  return instance;
}

}  // namespace

void set_log_level(const std::string& name) { logger().set_level(spdlog::level::from_str(name)); }

void write_log(LogLevel level, const Json& fields) {
  if (!logger().should_log(level)) return;
  const std::string line = json_line(fields);
  logger().log(level, std::string_view(line).substr(1, line.rfind('}') - 1));  // the pattern has the braces
}

}  // namespace tallymesh
