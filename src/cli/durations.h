// Lengths of time, as operators write and read them.
#pragma once

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <optional>

namespace tallymesh::cli {

// Turns "90s", "10m", "2h" or "7d" into seconds.
inline CLI::Validator duration_reader() {
  const std::map<std::string, uint32_t> units{{"s", 1}, {"m", 60}, {"min", 60}, {"h", 3600}, {"d", 86400}};
  return CLI::AsNumberWithUnit(units, CLI::AsNumberWithUnit::UNIT_REQUIRED).description("");
}

inline CLI::Option* add_duration(CLI::App& command, const std::string& name, uint32_t& seconds,
                                 const std::string& help) {
  return command.add_option(name, seconds, help)->transform(duration_reader())->type_name("N{s,m,h,d}");
}

inline std::optional<uint32_t> seconds_in(std::string text) try {
  uint32_t seconds = 0;
  const bool is_read = duration_reader()(text).empty() && CLI::detail::lexical_cast(text, seconds);
  return is_read ? std::optional(seconds) : std::nullopt;
} catch (const CLI::ValidationError&) {
  return std::nullopt;
}

inline std::string duration_text(uint32_t seconds) {
  if (seconds < 120) return fmt::format("{} s", seconds);
  if (seconds < 7170) return fmt::format("{:.0f} min", seconds / 60.0);
  return seconds < 48 * 3600 ? fmt::format("{:.1f} h", seconds / 3600.0)
                             : fmt::format("{:.1f} days", seconds / 86400.0);
}

}  // namespace tallymesh::cli
