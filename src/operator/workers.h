// Threads that share out many jobs of one kind, such as the routers of a simulation's tick.
#pragma once

#include <atomic>
#include <barrier>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace tallymesh {

class Workers {
 public:
  // The caller is one of the `threads`.
  explicit Workers(size_t threads);
  ~Workers();

  // Returns once `job` has run for every index below `count`. They are begun in order. Passes on an exception.
  void for_each(size_t count, const std::function<void(size_t)>& job);

 private:
  void serve();
  void take_jobs();

  std::barrier<> barrier_;
  const std::function<void(size_t)>* job_ = nullptr;  // null tells the threads to end
  size_t count_ = 0;
  std::atomic<size_t> next_ = 0;
  std::mutex failure_mutex_;
  std::exception_ptr failure_;
  std::vector<std::jthread> threads_;
};

// As Workers::for_each, on as many threads as are worth starting for jobs of about a millisecond.
void share_out(size_t count, const std::function<void(size_t)>& job);

}  // namespace tallymesh
