#include "daemon/service_user.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <grp.h>
#include <pwd.h>
#include <sys/stat.h>
#include <unistd.h>

#include <map>
#include <vector>

#include "operator/bad_input.h"
#include "operator/files.h"

namespace tallymesh {

bool is_service_config(const std::filesystem::path& config) {
  std::error_code absent;
  return std::filesystem::equivalent(config, kServiceConfig, absent);
}

// The command, unlike the library, also reaches a systemd that has no D-Bus.
bool service_lacks(const std::string& capability) {
  constexpr const char* kAsk =
      "timeout 10 systemctl show --property=User,AmbientCapabilities,CapabilityBoundingSet tallyd.service 2>/dev/null";
  const std::unique_ptr<FILE, decltype(&::pclose)> answer(::popen(kAsk, "re"), ::pclose);
  if (!answer) return false;
  std::string text(16 << 10, '\0');
  text.resize(std::fread(text.data(), 1, text.size(), answer.get()));
  std::map<std::string, std::string> unit;
  for (const auto line : absl::StrSplit(text, '\n'))
    unit.insert(std::pair<std::string, std::string>(absl::StrSplit(line, absl::MaxSplits('=', 1))));
  const auto is_in = [&](const std::string& set) { return absl::StrContains(unit[set], capability); };
  const bool is_root = unit["User"].empty() || unit["User"] == "root" || unit["User"] == "0";
  return unit.contains("CapabilityBoundingSet") &&
         !(is_in("CapabilityBoundingSet") && (is_root || is_in("AmbientCapabilities")));
}

void try_as_service(const std::filesystem::path& config, const std::function<void()>& trial) {
  if (::geteuid() != 0 || !is_service_config(config)) return;
  constexpr const char* kName = "tallymesh";
  const passwd* entry = ::getpwnam(kName);
  if (entry == nullptr) return;
  const passwd user = *entry;

  const gid_t own_group = ::getegid();
  std::vector<gid_t> own_groups(checked(::getgroups(0, nullptr), "list this user's groups"));
  checked(::getgroups(static_cast<int>(own_groups.size()), own_groups.data()), "list this user's groups");
  const absl::Cleanup be_root_again = [&] {
    if (::seteuid(0) == 0 && ::setegid(own_group) == 0) ::setgroups(own_groups.size(), own_groups.data());
  };
  // Where root cannot become that user, as in some containers, no service can either.
  if (::initgroups(kName, user.pw_gid) < 0 || ::setegid(user.pw_gid) < 0 || ::seteuid(user.pw_uid) < 0) return;

  const auto with_remedy = [&](const std::exception& error) {
    return fmt::format("{0}. The service runs as the user {1}, so give it that with `chown {1}`", error.what(), kName);
  };
  try {
    trial();
  } catch (const BadInput& error) {
    throw BadInput(with_remedy(error));
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(with_remedy(error));
  }
}

// See StateDirectory in systemd.exec(5): what is in a folder that has the right owner already is left as it is.
bool is_yet_to_be_given(const std::filesystem::path& path) {
  if (::geteuid() == ::getuid()) return false;
  for (const char* folder : {"/run/tallymesh/", "/var/lib/tallymesh/", "/var/log/tallymesh/"}) {
    struct stat found {};
    if ((path / "").string().starts_with(folder))
      return ::stat(folder, &found) < 0 || found.st_uid != ::geteuid() || found.st_gid != ::getegid();
  }
  return false;
}

}  // namespace tallymesh
