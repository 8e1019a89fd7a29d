// `tally explain --customer`: what one customer sent and lost, why and where. Only its ingresses know, and each speaks
// for itself.
#pragma once

#include "cli/question.h"

namespace tallymesh::cli {

struct Complaint {
  std::string customer;
  uint32_t since_s = 3600;  // ago
  uint32_t until_s = 0;
};

void answer_complaint(const Complaint& complaint, const Question& question);

}  // namespace tallymesh::cli
