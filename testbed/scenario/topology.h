// The map that a scenario runs on. A router's id is its position in the list.
#pragma once

#include <array>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "wire/circuit.h"

namespace tallymesh::scenario {

struct Node {
  std::string name;
  std::string site;
  std::optional<double> lat;
  std::optional<double> lon;
  bool customers = true;  // traffic enters and leaves here
};

struct Link {
  std::array<RouterId, 2> ends{};
  uint32_t cost = 1;
  Duration delay{};
  uint64_t capacity_bps = 0;              // 0 if it never congests
  std::vector<wire::Circuit> circuits{};  // which add up to that; none for a plain link

  RouterId far_end(RouterId near) const { return ends[0] == near ? ends[1] : ends[0]; }
  size_t wires() const { return std::max<size_t>(circuits.size(), 1); }  // each way
};

class Topology {
 public:
  RouterId add_router(Node router);
  void add_link(const Link& link);

  size_t size() const { return routers_.size(); }
  const std::vector<Node>& routers() const { return routers_; }
  const std::vector<Link>& links() const { return links_; }
  const Node& operator[](RouterId id) const { return routers_[number(id)]; }
  std::vector<RouterId> ids() const;
  std::vector<std::string> names(std::span<const RouterId> routers) const;

  // Positions in links().
  const std::vector<size_t>& links_of(RouterId router) const { return links_of_[number(router)]; }
  std::optional<size_t> link_between(RouterId a, RouterId b) const;
  std::vector<RouterId> neighbors(RouterId router) const;
  std::optional<RouterId> find(std::string_view name) const;

 private:
  std::vector<Node> routers_;
  std::vector<Link> links_;
  std::vector<std::vector<size_t>> links_of_;
  std::map<std::string, RouterId, std::less<>> ids_by_name_;
};

// A topology file, or a mesh file. Throws BadInput.
Topology load_topology(const std::filesystem::path& file);

}  // namespace tallymesh::scenario
