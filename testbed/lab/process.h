// A child process that cannot outlive the launcher, however the launcher ends.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace tallymesh::lab {

class Process {
 public:
  // The child finds `inherited` as this descriptor.
  static constexpr int kInheritedFd = 3;

  // Appends the child's output to `log`. The kernel kills the child when the calling *thread* ends.
  // Linux shares the CPU between sessions first, and heeds niceness only within one. So a child that is to have no
  // niceness gets a session of its own, as a service would, and need not wait behind whatever else the machine is
  // doing. Those that are crowded share the session, and their code's addresses too: then what a core has learnt of
  // one's branches holds for the next. See journal/decisions/crowded-cores.md.
  Process(const std::vector<std::string>& command, const std::filesystem::path& log, int inherited, bool is_crowded);
  ~Process();
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;

  void signal(int number) const;
  // As nice(1) and `chrt --batch`, but for its main thread only. When it wakes it then lets another's turn end, which
  // would else lose its caches halfway.
  void share_cores(int niceness) const;

  // Blocks until it has ended. Says how, unless it was with status 0.
  std::optional<std::string> wait();

 private:
  pid_t pid_ = 0;
};

// Lets this process hold as many descriptors as the system allows.
void raise_descriptor_limit();

}  // namespace tallymesh::lab
