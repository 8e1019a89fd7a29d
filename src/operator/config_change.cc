#include "operator/config_change.h"

#include <absl/strings/str_split.h>

#include "operator/files.h"

namespace tallymesh {
namespace {

namespace fs = std::filesystem;

// In a large mesh the routes are nearly all of the text, and would take far longer to parse than the rest of a run.
struct SplitText {
  std::string settings;
  absl::string_view routes;

  explicit SplitText(const std::string& text) : settings(text) {
    const size_t line = text.find(kRoutesLead);
    const size_t end = text.find(']', line);
    if (end == std::string::npos) return;
    const size_t start = line + kRoutesLead.size();
    routes = absl::string_view(text).substr(start, end - start);
    settings.erase(start, routes.size());
  }
};

bool has_only_grown(absl::string_view old_routes, absl::string_view new_routes) {
  const auto old = absl::StrSplit(old_routes, '"');
  auto wanted = old.begin();
  for (const absl::string_view word : absl::StrSplit(new_routes, '"')) {
    if (wanted != old.end() && word == *wanted) ++wanted;
  }
  return wanted == old.end();
}

}  // namespace

std::optional<DaemonConfig> settings_in(const fs::path& home) try {
  const fs::path file = home / "tallyd.yaml";
  const Yaml root = Yaml::parse(SplitText(read_file(file)).settings, file);
  DaemonConfig config{.listen = read_endpoint(root["listen"])};
  read_settings(root, config);
  return config;
} catch (const BadInput&) {
  return std::nullopt;
}

Change change_of_settings(const fs::path& home, const DaemonConfig& next, const std::string& text, bool names_routes) {
  if (!fs::exists(home / "tallyd.yaml")) return Change::kReload;
  const std::string old_text = read_file(home / "tallyd.yaml");
  if (old_text == text) return Change::kNone;
  if (const SplitText before(old_text), after(text); before.settings == after.settings)
    return next.learn_routes && !names_routes && has_only_grown(before.routes, after.routes) ? Change::kLearned
                                                                                             : Change::kReload;
  auto old = settings_in(home);
  if (!old) return Change::kReload;
  old->router.operator_key = next.router.operator_key;
  DaemonConfig resolved = next;
  for (DaemonConfig* config : {&*old, &resolved}) resolve_paths(home, *config);
  return needs_restart(*old, resolved).empty() ? Change::kReload : Change::kRestart;
}

}  // namespace tallymesh
