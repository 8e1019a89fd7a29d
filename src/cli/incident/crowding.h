// What a mesh that is short of room does to its customers: which links are full, what is lost, and who has room kept.
#pragma once

#include "cli/incident/accounts.h"

namespace tallymesh::incident {

struct Crowding {
  struct FullLink {
    std::string from;
    std::string to;
    double load;
  };
  std::vector<FullLink> full_links;           // the fullest first
  double loss = 0;                            // of all customers' packets, in the last few seconds
  std::vector<pb::Reservation> reservations;  // as their holders tell them, victims' first

  explicit Crowding(const Accounts& accounts);

  std::string cost_text() const;
  Json json() const;
};

// "be holds 3.7 Mbit/s to hu for acme, because ..."
std::string reservation_text(const pb::Reservation& reservation);

}  // namespace tallymesh::incident
