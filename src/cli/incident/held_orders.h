// The operator's orders that routers say are in force, for `tally show orders` and the page.
#pragma once

#include "cli/incident/mesh.h"

namespace tallymesh::incident {

struct HeldOrder {
  pb::StandingOrder order;  // with the middle one of its holders' times left
  Names holders;
  bool is_hearsay = false;  // it was signed, but all who say that it still stands may lie
};

// Each once, by its routers.
std::vector<HeldOrder> orders_in(const Accounts& accounts);

// Takes out those that liars may have made up, and returns them. An order stays if more hold it than may lie. Of fewer
// routers, half must hold it, and one of them show it with the operator's signature and a time that has not run out.
std::vector<HeldOrder> take_unproven(std::vector<HeldOrder>& orders, const Mesh& mesh, const Accounts& accounts);

}  // namespace tallymesh::incident
