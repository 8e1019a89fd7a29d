#include "operator/locked_folder.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>

#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "operator/bad_input.h"

namespace tallymesh {
namespace {

namespace fs = std::filesystem;

void wait_for_lock(const Descriptor& folder, const fs::path& path) {
  constexpr std::chrono::minutes kLongestWait{2};
  constexpr std::chrono::milliseconds kPause{10};
  constexpr int kQuietTries = 100;
  const auto end = std::chrono::steady_clock::now() + kLongestWait;
  for (int tries = 1; ::flock(folder.get(), LOCK_EX | LOCK_NB) < 0; ++tries) {
    if (errno != EWOULDBLOCK) checked(-1, "lock " + path.string());
    if (tries == kQuietTries) fmt::print(stderr, "tally: waiting for another command that uses {}\n", path.string());
    if (std::chrono::steady_clock::now() > end)
      throw std::runtime_error("another command still uses " + path.string() + "; it may be waiting for a passphrase");
    std::this_thread::sleep_for(kPause);
  }
}

}  // namespace

LockedFolder::LockedFolder(fs::path path)
    : path_(std::move(path)), lock_(::open((path_ / ".").c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)) {
  if (!lock_ && errno == ENOENT) return;
  if (!lock_) throw BadInput(path_, "cannot open this folder: " + std::generic_category().message(errno));
  wait_for_lock(lock_, path_);
  ::unlink(staged_name(record()).c_str());
  if (fs::exists(record())) finish_earlier_change();
}

void LockedFolder::put(const fs::path& file, std::string contents, bool owner_only) {
  if (owner_only && fs::is_symlink(file)) {
    throw BadInput(file,
                   "this is a symbolic link, but a key is written only into the folder itself. Nothing has changed. "
                   "Move the whole folder to where the key is kept, with the key in place of the link; or if the key "
                   "is lost, remove the link");
  }
  steps_.push_back({{inner_name(file)}, std::move(contents), owner_only});
}

void LockedFolder::put_copies(const std::vector<fs::path>& files, std::string contents) {
  if (files.empty()) return;
  Step& step = steps_.emplace_back(Step{{}, std::move(contents)});
  for (const fs::path& file : files) step.files.push_back(inner_name(file));
}

void LockedFolder::remove(const fs::path& file) { steps_.push_back({{inner_name(file)}, std::nullopt}); }

void LockedFolder::commit() try {
  if (steps_.empty()) return;
  if (!lock_) throw BadInput(path_, "there is no such folder");
  try {
    write_record();
    stage();
  } catch (const std::system_error&) {
    give_up();
    throw;
  }
  put_in_force();
} catch (const std::system_error& error) {
  if (!fs::exists(record())) throw;
  throw std::runtime_error(fmt::format("{}; the next command in {} finishes the change", error.what(), path_.string()));
}

void LockedFolder::finish_earlier_change() {
  read_record();
  sync_folder(path_);
  stage();
  put_in_force();
  fmt::print(stderr, "tally: an earlier command in {} was cut short, and its change is now complete\n", path_.string());
}

void LockedFolder::write_record() const {
  auto steps = nlohmann::json::array();
  for (const Step& step : steps_) {
    steps.push_back({{"files", step.files}, {"owner_only", step.owner_only}});
    if (step.contents)
      steps.back()["contents"] = nlohmann::json::binary({step.contents->begin(), step.contents->end()});
  }
  std::string bytes;
  nlohmann::json::to_cbor(steps, bytes);
  // A lock on a network's file system may hold only on one machine.
  if (!create_private_file(record(), bytes)) throw std::runtime_error("another command is changing " + path_.string());
}

void LockedFolder::read_record() try {
  const auto leads_out = [](const fs::path& file) { return file.is_absolute() || std::ranges::count(file, "..") > 0; };
  // A change of any size must be finished.
  for (const nlohmann::json& one : nlohmann::json::from_cbor(read_file(record(), SIZE_MAX))) {
    Step& step = steps_.emplace_back(Step{one.at("files"), std::nullopt, one.at("owner_only")});
    if (std::ranges::any_of(step.files, leads_out)) throw BadInput(record(), "this is no change of this folder's");
    if (!one.contains("contents")) continue;
    const auto& bytes = one.at("contents").get_binary();
    step.contents.emplace(bytes.begin(), bytes.end());
  }
} catch (const nlohmann::json::exception&) {
  throw BadInput(record(), "this record of an unfinished change is damaged; put back the folder from a backup");
}

// To sync thousands of files one by one takes many seconds, so their whole file system is synced instead.
bool LockedFolder::is_large() const {
  constexpr size_t kFewFiles = 200;
  size_t files = 0;
  for (const Step& step : steps_) files += step.files.size();
  return files > kFewFiles;
}

// All that needs room on the disk comes before any file changes.
void LockedFolder::stage() const {
  const bool is_synced_at_once = is_large();
  for (const Step& step : steps_) stage(step, !is_synced_at_once);
  if (is_synced_at_once) checked(::syncfs(lock_.get()), "sync " + path_.string());
}

void LockedFolder::stage(const Step& step, bool durable) const {
  constexpr size_t kBlock = 4096;
  if (!step.contents) return;
  for (const std::string& name : step.files) {
    const fs::path file = path_ / name;
    fs::create_directories(fs::absolute(file).parent_path());
    if (fs::is_directory(file))
      throw std::system_error(EISDIR, std::generic_category(), "cannot write " + file.string());
    if (step.contents->size() > kBlock && &name != &step.files.front()) {
      ::unlink(staged_name(file).c_str());
      if (::link(staged_name(path_ / step.files.front()).c_str(), staged_name(file).c_str()) == 0) continue;
    }
    stage_file(file, *step.contents, {.owner_only = step.owner_only, .durable = durable});
  }
}

void LockedFolder::give_up() const {
  for (const Step& step : steps_) {
    for (const std::string& name : step.files) ::unlink(staged_name(path_ / name).c_str());
  }
  ::syncfs(lock_.get());  // only the record tells of them
  ::unlink(record().c_str());
  ::fsync(lock_.get());
}

void LockedFolder::put_in_force() {
  std::set<fs::path> folders{path_};
  for (const Step& step : steps_) {
    for (const fs::path name : step.files) {
      const fs::path file = path_ / name;
      step.contents ? fs::rename(staged_name(file), file) : void(fs::remove(file));
      for (fs::path folder = name.parent_path(); !folder.empty(); folder = folder.parent_path())
        folders.insert(path_ / folder);
    }
  }
  if (is_large()) {
    checked(::syncfs(lock_.get()), "sync " + path_.string());
  } else {
    std::ranges::for_each(folders, sync_folder);
  }
  fs::remove(record());
  sync_folder(path_);
  steps_.clear();
}

}  // namespace tallymesh
