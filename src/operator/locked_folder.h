// A folder that one process uses at a time, and whose files change all together or not at all.
//
// A change is first recorded whole, in the file `.change`, which appears in one step. Then it is carried out, and the
// record removed. Whoever next locks the folder finishes a change that a kill or a loss of power has cut short.
#pragma once

#include <optional>

#include "operator/files.h"

namespace tallymesh {

class LockedFolder {
 public:
  // Waits for any other holder, this process included, and says so. A folder that is not there is left so, and cannot
  // be changed. Throws std::runtime_error if the wait is too long.
  explicit LockedFolder(std::filesystem::path path);

  const std::filesystem::path& path() const { return path_; }

  // These only plan. Each path begins with path().
  // A secret may not replace a link: it is meant to stay off this disk, and even the record would put it there.
  void put(const std::filesystem::path& file, std::string contents, bool owner_only = false);
  // Long ones share one file where they can, or their bytes might grow with the square of the mesh.
  void put_copies(const std::vector<std::filesystem::path>& files, std::string contents);
  void remove(const std::filesystem::path& file);
  // All is durable once it returns. Throws std::runtime_error, which says if the change is yet to be finished.
  void commit();

 private:
  struct Step {
    std::vector<std::string> files;       // within the folder
    std::optional<std::string> contents;  // none if they are removed
    bool owner_only = false;
  };

  std::string inner_name(const std::filesystem::path& file) const { return file.lexically_relative(path_); }
  std::filesystem::path record() const { return path_ / ".change"; }
  void finish_earlier_change();
  void read_record();
  void write_record() const;
  bool is_large() const;
  void stage() const;
  void stage(const Step& step, bool durable) const;
  void give_up() const;
  void put_in_force();

  std::filesystem::path path_;
  Descriptor lock_;
  std::vector<Step> steps_;
};

}  // namespace tallymesh
