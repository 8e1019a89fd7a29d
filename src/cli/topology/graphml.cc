// GraphML as the Internet Topology Zoo writes it, and as NetworkX and yEd do when they use the same attribute names.
#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <deque>
#include <pugixml.hpp>
#include <set>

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
      const std::string name = absl::AsciiStrToLower(key.attribute("attr.name").value());
      attributes_[key.attribute("id").value()] = name;
      if (key.child("default")) defaults_[{key.attribute("for").as_string("all"), name}] = key.child("default");
    }
  }

  Draft read() && {
    const pugi::xml_node graph = document_.child("graphml").child("graph");
    if (!graph) refuse(document_.first_child(), "there is no <graph> inside <graphml>; give a GraphML file");
    draft_.directed = std::string_view(graph.attribute("edgedefault").value()) == "directed";
    const Elements elements = elements_in(graph);
    read_nodes(elements);
    for (const pugi::xml_node edge : elements.edges) read_edge(edge);
    draft_.note(elements.hyperedges, "hyperedge", "left out");
    draft_.note(document_.select_nodes("/graphml/graph").size() - 1, "graph", "left out, since only the first is read");
    return std::move(draft_);
  }

 private:
  struct Elements {
    std::vector<pugi::xml_node> nodes;
    std::vector<pugi::xml_node> edges;
    size_t hyperedges = 0;
  };

  // A node may hold a graph of its own, as yEd's groups do.
  static Elements elements_in(pugi::xml_node graph) {
    Elements elements;
    for (std::deque<pugi::xml_node> graphs{graph}; !graphs.empty(); graphs.pop_front()) {
      for (const pugi::xml_node element : graphs.front().children()) {
        const std::string_view kind = element.name();
        if (kind == "node") elements.nodes.push_back(element);
        if (kind == "edge") elements.edges.push_back(element);
        elements.hyperedges += kind == "hyperedge";
        for (const pugi::xml_node inner : element.children("graph")) graphs.push_back(inner);
      }
    }
    return elements;
  }

  // A group is no router, unless a link ends at it.
  void read_nodes(const Elements& elements) {
    std::set<std::string_view> ends;
    for (const pugi::xml_node edge : elements.edges)
      ends.insert({edge.attribute("source").value(), edge.attribute("target").value()});
    size_t groups = 0;
    size_t outside = 0;
    size_t junctions = 0;
    for (const pugi::xml_node node : elements.nodes) {
      groups += !node.child("graph").empty();
      outside += number_in(data(node, "internal").child_value(), 0, 0).has_value();
      junctions += number_in(data(node, "hyperedge").child_value(), 1, 1).has_value();
      if (!node.child("graph") || ends.contains(node.attribute("id").value())) read_node(node);
    }
    draft_.note(groups, "group", "opened, and the nodes inside taken for routers");
    draft_.note(outside, "outside network", "counted among the routers (Internal is 0)");
    draft_.note(junctions, "junction", "counted among the routers (hyperedge is 1)");
  }

  // yEd keeps it with the node's picture.
  std::string_view label_of(pugi::xml_node node) const {
    const auto is_caption = [](pugi::xml_node one) {
      return std::string_view(one.name()).ends_with(":NodeLabel") && *one.child_value() != '\0';
    };
    if (const auto label = data(node, "label"); *label.child_value() != '\0') return label.child_value();
    for (const pugi::xml_node one : node.children("data")) {
      if (const auto caption = one.find_node(is_caption)) return caption.child_value();
    }
    return node.attribute("id").value();
  }

  void read_node(pugi::xml_node node) {
    const std::string id = node.attribute("id").value();
    if (draft_.positions.contains(id)) refuse(node, fmt::format("two nodes have the id '{}'; change one", id));
    scenario::Node& router = draft_.routers[draft_.router(id)];
    router.name = label_of(node);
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
    if (const auto directed = edge.attribute("directed")) draft_.links.back().directed = directed.as_bool();
  }

  size_t end(pugi::xml_node edge, const char* which) const {
    const auto found = draft_.positions.find(edge.attribute(which).value());
    if (found != draft_.positions.end()) return found->second;
    refuse(edge, fmt::format("this edge's {} '{}' is no node; add the node, or remove the edge", which,
                             edge.attribute(which).value()));
  }

  // Its own value, or else its key's default.
  pugi::xml_node data(pugi::xml_node element, std::string_view attribute) const {
    const pugi::xml_node own = element.find_child([&](pugi::xml_node child) {
      const auto found = attributes_.find(child.attribute("key").value());
      return found != attributes_.end() && found->second == attribute;
    });
    if (own) return own;
    for (const char* domain : {element.name(), "all"}) {
      if (const auto found = defaults_.find({domain, std::string(attribute)}); found != defaults_.end())
        return found->second;
    }
    return {};
  }

  std::optional<double> number(pugi::xml_node element, std::string_view attribute, double least, double most) const {
    const pugi::xml_node found = data(element, attribute);
    if (!found || (found.name() == std::string_view("default") && !found.first_child())) return std::nullopt;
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
  std::map<std::pair<std::string, std::string>, pugi::xml_node> defaults_;  // by what it is for, and that name
  Draft draft_;
};

}  // namespace

Draft read_graphml(const Source& source) { return Graphml(source).read(); }

}  // namespace tallymesh::topology
