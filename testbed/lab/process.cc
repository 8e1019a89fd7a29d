#include "lab/process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <climits>
#include <csignal>
#include <cstring>
#include <system_error>
#include <tuple>

namespace tallymesh::lab {
namespace {

// Runs in the child of a program with threads, so it must not allocate or lock.
[[noreturn]] void become(char* const* argv, const char* log, int inherited, bool is_crowded, pid_t parent) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) _exit(1);
  is_crowded ? setpgid(0, 0) : setsid();  // either way, Ctrl-C is for the launcher alone
  if (is_crowded) personality(personality(UINT_MAX) | ADDR_NO_RANDOMIZE);  // a container may refuse it
  const int output = open(log, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
  dup2(output, STDOUT_FILENO);
  dup2(output, STDERR_FILENO);
  dup2(inherited, Process::kInheritedFd);
  fcntl(Process::kInheritedFd, F_SETFD, 0);
  close_range(Process::kInheritedFd + 1, ~0U, 0);
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  execv(argv[0], argv);
  _exit(127);
}

}  // namespace

Process::Process(const std::vector<std::string>& command, const std::filesystem::path& log, int inherited,
                 bool is_crowded) {
  std::vector<char*> argv;
  argv.reserve(command.size() + 1);
  for (const std::string& word : command) argv.push_back(const_cast<char*>(word.c_str()));
  argv.push_back(nullptr);
  const pid_t parent = getpid();
  pid_ = fork();
  if (pid_ == 0) become(argv.data(), log.c_str(), inherited, is_crowded, parent);
  if (pid_ < 0) throw std::system_error(errno, std::generic_category(), "cannot start " + command[0]);
}

Process::~Process() {
  signal(SIGKILL);
  if (pid_ > 0) waitpid(pid_, nullptr, 0);
}

void Process::signal(int number) const {
  if (pid_ > 0) kill(pid_, number);
}

void Process::share_cores(int niceness) const {
  if (pid_ <= 0) return;
  setpriority(PRIO_PROCESS, pid_, getpriority(PRIO_PROCESS, 0) + niceness);
  const sched_param no_priority{};
  if (sched_getscheduler(pid_) == SCHED_OTHER) sched_setscheduler(pid_, SCHED_BATCH, &no_priority);
}

std::optional<std::string> Process::wait() {
  int status = 0;
  while (waitpid(pid_, &status, 0) < 0 && errno == EINTR) continue;
  pid_ = 0;
  if (WIFSIGNALED(status)) return fmt::format("was ended by SIG{}", sigabbrev_np(WTERMSIG(status)));
  if (WEXITSTATUS(status) == 0) return std::nullopt;
  return fmt::format("exited with status {}", WEXITSTATUS(status));
}

void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace tallymesh::lab
