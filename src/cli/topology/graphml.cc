// GraphML as the Internet Topology Zoo writes it, and as NetworkX and yEd do when they use the same attribute names.
#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <pugixml.hpp>

#include "cli/topology/draft.h"
#include "operator/bad_input.h"

namespace tallymesh::topology {
namespace {

class Graphml {
 public:
  explicit Graphml(const Source& source) : source_(source) {
    if (const auto parsed = document_.load_buffer(source.text.data(), source.text.size()); !parsed) {
      throw BadInput(source.file, source.line_at(parsed.offset),
                     fmt::format("this is not XML ({}); export the map again", parsed.description()));
    }
    for (const pugi::xml_node key : document_.child("graphml").children("key")) {
      attributes_[key.attribute("id").value()] = absl::AsciiStrToLower(key.attribute("attr.name").value());
    }
  }

  Draft read() && {
    const pugi::xml_node graph = document_.child("graphml").child("graph");
    if (!graph) refuse(document_.first_child(), "there is no <graph> inside <graphml>; give a GraphML file");
    draft_.directed = std::string_view(graph.attribute("edgedefault").value()) == "directed";
    for (const pugi::xml_node node : graph.children("node")) read_node(node);
    for (const pugi::xml_node edge : graph.children("edge")) read_edge(edge);
    return std::move(draft_);
  }

 private:
  void read_node(pugi::xml_node node) {
    const std::string id = node.attribute("id").value();
    if (draft_.positions.contains(id)) refuse(node, fmt::format("two nodes have the id '{}'; change one", id));
    scenario::Node& router = draft_.routers[draft_.router(id)];
    if (const auto label = data(node, "label")) router.name = label.child_value();
    router.site = data(node, "site").child_value();
    router.lat = number(node, "latitude", -90, 90);
    router.lon = number(node, "longitude", -180, 180);
    if (!router.lat || !router.lon) router.lat = router.lon = std::nullopt;
  }

  void read_edge(pugi::xml_node edge) {
    const auto weight = number(edge, "weight", 0, kHighestCost);
    const auto cost = number(edge, "cost", 0, kHighestCost);
    const double speed = number(edge, "linkspeedraw", 0, kHighestCapacityBps).value_or(0);
    draft_.links.push_back({.from = end(edge, "source"),
                            .to = end(edge, "target"),
                            .cost = cost ? cost : weight,
                            .delay_ms = number(edge, "delay_ms", 0, kLongestDelayMs),
                            .capacity_bps = speed < kLowestCapacityBps ? 0 : speed});
  }

  size_t end(pugi::xml_node edge, const char* which) const {
    const auto found = draft_.positions.find(edge.attribute(which).value());
    if (found != draft_.positions.end()) return found->second;
    refuse(edge, fmt::format("this edge's {} '{}' is no node; add the node, or remove the edge", which,
                             edge.attribute(which).value()));
  }

  pugi::xml_node data(pugi::xml_node element, std::string_view attribute) const {
    return element.find_child([&](pugi::xml_node child) {
      const auto found = attributes_.find(child.attribute("key").value());
      return found != attributes_.end() && found->second == attribute;
    });
  }

  std::optional<double> number(pugi::xml_node element, std::string_view attribute, double least, double most) const {
    const pugi::xml_node found = data(element, attribute);
    if (!found) return std::nullopt;
    if (const auto value = number_in(found.child_value(), least, most)) return value;
    refuse(found, fmt::format("{} must be a number from {:g} to {:g}; mend or remove it", attribute, least, most));
  }

  [[noreturn]] void refuse(pugi::xml_node where, const std::string& message) const {
    throw BadInput(source_.file, source_.line_at(std::max<ptrdiff_t>(0, where.offset_debug())), message);
  }

  static constexpr double kLowestCapacityBps = 1000;  // anything less stands for "unknown"

  const Source& source_;
  pugi::xml_document document_;
  std::map<std::string, std::string> attributes_;  // from a key's id to its name, in lower case
  Draft draft_;
};

}  // namespace

Draft read_graphml(const Source& source) { return Graphml(source).read(); }

}  // namespace tallymesh::topology
