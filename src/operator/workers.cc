#include "operator/workers.h"

#include <algorithm>
#include <utility>

namespace tallymesh {

Workers::Workers(size_t threads) : barrier_(static_cast<ptrdiff_t>(threads)) {
  for (size_t i = 1; i < threads; ++i) threads_.emplace_back([this] { serve(); });
}

Workers::~Workers() {
  job_ = nullptr;
  barrier_.arrive_and_wait();
}

void Workers::for_each(size_t count, const std::function<void(size_t)>& job) {
  if (threads_.empty()) {
    for (size_t i = 0; i < count; ++i) job(i);
    return;
  }
  job_ = &job;
  count_ = count;
  next_ = 0;
  barrier_.arrive_and_wait();
  take_jobs();
  barrier_.arrive_and_wait();
  if (failure_) std::rethrow_exception(std::exchange(failure_, nullptr));
}

void Workers::serve() {
  for (barrier_.arrive_and_wait(); job_; barrier_.arrive_and_wait()) {
    take_jobs();
    barrier_.arrive_and_wait();
  }
}

void Workers::take_jobs() {
  try {
    for (size_t i = next_++; i < count_; i = next_++) (*job_)(i);
  } catch (...) {
    const std::scoped_lock lock(failure_mutex_);
    failure_ = std::current_exception();
  }
}

void share_out(size_t count, const std::function<void(size_t)>& job) {
  constexpr size_t kJobsForEachThread = 128;
  Workers(std::max<size_t>(1, std::min<size_t>(count / kJobsForEachThread, std::thread::hardware_concurrency())))
      .for_each(count, job);
}

}  // namespace tallymesh
