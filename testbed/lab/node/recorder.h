// A router's share of the run records, dated by the lab's clock. It goes on when the router's own disk is "full".
#pragma once

#include "lab/log.h"
#include "lab/sample.h"
#include "lab/setup.h"
#include "router/router.h"

namespace tallymesh::lab {

class Recorder {
 public:
  Recorder(const Folders& folders, const std::string& name, double born);

  // Moves and admissions come by the hundred, and wait for the next other event or flush(). So the order is kept.
  void record(const tallymesh::pb::Event& event, double now);
  void flush();

  // What was done before this call is left out of every sample.
  void begin_counting(const Router& router);
  void sample(const Router& router, uint64_t unoffered, double now) const;
  void write_status(const Router& router) const;
  double born() const { return born_; }

 private:
  scenario::RunFolder folder_;
  Log events_;
  Log samples_;
  std::string unwritten_;
  double born_;
  scenario::Totals before_;
};

}  // namespace tallymesh::lab
