// A status has only the first few prefixes of each router, and the page's search needs them all. The rest are in its
// certificate, which is fetched once.
#pragma once

#include "cli/incident/mesh.h"

namespace tallymesh::web {

class Prefixes {
 public:
  // A router whose list is still short keeps its `more_prefixes_in`.
  void complete(pb::Status& map, const incident::Mesh& mesh, const incident::Accounts& accounts);

 private:
  using Edition = std::pair<uint32_t, uint64_t>;  // a router's id, and its certificate's serial

  void fetch(const std::vector<uint32_t>& routers, const incident::Mesh& mesh, const incident::Accounts& accounts);

  std::map<Edition, incident::Names> known_;
  size_t turn_ = 0;  // so that one router cannot withhold them
};

}  // namespace tallymesh::web
