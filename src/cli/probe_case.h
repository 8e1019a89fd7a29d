// `tally evidence export FROM TO`: the counts of probes that both ends of a link have signed, as a case against the
// boxes between them. Each end keeps every round, so either can give it, and neither can alter one.
#pragma once

#include "cli/question.h"

namespace tallymesh::cli {

struct CaseRequest {
  std::string sender;
  std::string receiver;
  std::string from = "1h";  // a local time, or so long ago
  std::string to = "0s";
  std::string folder;
};

void export_case(const CaseRequest& request, const Question& question);

}  // namespace tallymesh::cli
