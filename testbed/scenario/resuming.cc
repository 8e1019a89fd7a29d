#include "scenario/resuming.h"

namespace tallymesh::scenario {

bool resume_if_due(Router& router, size_t routers, double true_time, bool may_begin_history, Duration tolerance) {
  if (!router.needs_resume()) return false;
  const pb::Status status = router.status(Router::Detail::kBrief);
  const bool has_heard_all = status.waits_for().empty() && !status.is_resuming();
  if (status.needs_resume_for_history() && !(may_begin_history && has_heard_all)) return false;
  const bool is_time_right = std::abs(status.mesh_time() - true_time) <= seconds(tolerance);
  if (status.needs_resume_for_clock() && !is_time_right) return false;
  return router.resume(/*despite_partition=*/false, routers).empty();
}

}  // namespace tallymesh::scenario
