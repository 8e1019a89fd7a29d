// What links carry whose capacity is unknown, and which so have no load. A router only counts bytes, so a rate takes
// two of its answers.
#pragma once

#include "cli/incident/accounts.h"

namespace tallymesh::web {

// Each direction of each link, as {from, to}.
using Directions = std::set<std::pair<std::string, std::string>>;

// Rows are [from, to, bits of customers' packets a second], by the word of the end that sends. Idle links are left out.
class Rates {
 public:
  // Since the last call, unless that was long ago. Only of these links, so that a liar adds none.
  Json since_last(const incident::Accounts& accounts, const Directions& links);
  // Since each router's start.
  static Json since_start(const incident::Accounts& accounts, const Directions& links);

 private:
  struct Reading {
    double uptime_s = 0;
    std::map<std::string, uint64_t> bytes;  // by neighbour
  };

  static Reading reading_of(const incident::Account& account, const Directions& links);
  static void add_rows(Json& rows, const std::string& router, const Reading& before, const Reading& now);

  std::map<std::string, Reading> last_;  // by router
};

}  // namespace tallymesh::web
