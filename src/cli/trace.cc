// `tally trace`: the path of one flow, and how each of its links fares. The ingress chooses the whole path, so it is
// asked, and no packet is sent. Each link's figures are the word of its own two ends.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/incident/link_figures.h"
#include "cli/incident/story.h"
#include "cli/output.h"
#include "cli/question.h"
#include "operator/bad_input.h"
#include "operator/endpoint.h"
#include "wire/packet.h"

namespace tallymesh::cli {
namespace {

struct TraceRequest {
  std::string source;
  std::string destination;
  std::string udp;
  std::string tcp;
  std::string ingress;
};

struct TracedFlow {
  Endpoint source;
  Endpoint destination;
  std::string protocol = "icmp";

  bool has_ports() const { return protocol != "icmp"; }
  TracedFlow reversed() const { return {destination, source, protocol}; }
  Json json() const {
    Json flow{{"source", to_text(source.address)}, {"destination", to_text(destination.address)}};
    flow["protocol"] = protocol;
    if (has_ports()) flow.update({{"source_port", source.port}, {"destination_port", destination.port}});
    return flow;
  }
  std::string text() const {
    const auto end_text = [this](const Endpoint& end) { return has_ports() ? end.text() : to_text(end.address); };
    return fmt::format("{} from {} to {}", protocol, end_text(source), end_text(destination));
  }
};

wire::Address flows_address(const std::string& text) {
  if (const auto address = parse_address(text)) return *address;
  throw BadInput(
      fmt::format("'{}' is not an IP address; ports go after --udp or --tcp, and `tally path` takes routers", text));
}

uint16_t flows_port(const std::string& text) {
  uint32_t port = 0;
  if (absl::SimpleAtoi(text, &port) && port <= UINT16_MAX) return static_cast<uint16_t>(port);
  throw BadInput(fmt::format("'{}' is not a port; write the source's and the destination's, as in 40000:443", text));
}

TracedFlow flow_in(const TraceRequest& request, const std::string& protocol) {
  TracedFlow flow{{flows_address(request.source)}, {flows_address(request.destination)}, protocol};
  if (wire::is_ipv4(flow.source.address) != wire::is_ipv4(flow.destination.address))
    throw BadInput("give two IPv4 or two IPv6 addresses");
  if (!flow.has_ports()) return flow;
  const std::vector<std::string> ports =
      absl::StrSplit(protocol == "udp" ? request.udp : request.tcp, absl::MaxSplits(':', 1));
  flow.source.port = flows_port(ports.front());
  flow.destination.port = flows_port(ports.back());
  return flow;
}

incident::Names route_at(const incident::Contact& router, const TracedFlow& flow) {
  Json request = flow.json();
  request["command"] = "route_of";
  incident::Names route = router.client.call(request).at("routers");
  if (route.size() > wire::kMaxRoute || (!route.empty() && !router.is_called(route.front())))
    throw ControlError("the route that it gives is not its own");
  return route;
}

// Traffic is taken to enter where its answers leave. That finds a source which only BGP knows, too.
std::string ingress_of(const TracedFlow& flow, const Heard& heard) {
  incident::Names votes;
  for (const auto& [router, reply] : heard.follow_ups) {
    if (!reply.at("back").empty()) votes.push_back(reply.at("back").back());
  }
  const std::string source = to_text(flow.source.address);
  if (votes.empty()) {
    const std::string why =
        fmt::format("no router that was heard has a route to {}; say where it enters, with --ingress", source);
    if (heard.coverage.silent().empty()) throw BadInput(why);
    throw Unreachable(why);
  }
  std::string ingress = incident::commonest(votes, std::identity());
  if (const std::set<std::string> all(votes.begin(), votes.end()); all.size() > 1) {
    print_warning(fmt::format("routers send traffic for {} to {}; this is its way from {}, and --ingress names another",
                              source, incident::in_words({all.begin(), all.end()}), ingress));
  }
  return ingress;
}

incident::Names route_from(const std::string& ingress, const TraceRequest& request, const Heard& heard) {
  const auto answer = std::ranges::find(heard.follow_ups, ingress, &incident::Answers::Answer::router);
  if (answer != heard.follow_ups.end()) return answer->reply.at("there");
  if (!request.ingress.empty()) heard.mesh.contact(ingress);  // throws, with a suggestion, if there is no such router
  throw Unreachable(
      fmt::format("this flow enters at {}, which was not heard, and only that router knows its path", ingress));
}

void print_trace(const TracedFlow& flow, const std::string& ingress, const Json& routers, const Table& hops,
                 const incident::Names& unheard) {
  if (routers.empty()) return print_line(fmt::format("{}: {} has no route for it.", flow.text(), ingress));
  print_line(fmt::format("{}: {}", flow.text(), route_text(routers)));
  print_table(hops);
  if (!unheard.empty()) {
    print_line(fmt::format("Figures are missing, as there is no word from {} on these links. A NOC can ask them all.",
                           incident::in_words(unheard)));
  }
}

Reply trace(const TraceRequest& request, const TracedFlow& flow, Heard& heard) {
  const std::string ingress = request.ingress.empty() ? ingress_of(flow, heard) : request.ingress;
  const incident::Names route = route_from(ingress, request, heard);
  const incident::LinkFigures figures(heard.accounts);
  Table hops{"hops", {"from", "to"}, "It crosses no link."};
  hops.columns.insert(hops.columns.end(), incident::LinkFigures::kKeys.begin(), incident::LinkFigures::kKeys.end());
  std::set<std::string> missing;
  for (size_t hop = 1; hop < route.size(); ++hop) {
    hops.rows.push_back(figures.of(route[hop - 1], route[hop]));
    if (!figures.has_word_of(route[hop - 1], route[hop])) missing.insert(route[hop - 1]);
    if (!figures.has_word_of(route[hop], route[hop - 1])) missing.insert(route[hop]);
  }
  heard.coverage.add_unknown(missing.size());
  const incident::Names unheard(missing.begin(), missing.end());
  Json json = flow.json();
  json.update({{"ingress", ingress}, {"routers", route}, {"hops", hops.rows}, {"unknown", unheard}});
  return {
      .json = json, .print = [=](bool) { print_trace(flow, ingress, route, hops, unheard); }, .is_no = route.empty()};
}

void ask_for_trace(const TraceRequest& request, const TracedFlow& flow, const Question& question) {
  const auto ask_router = [&](const incident::Contact& router) {
    Json routes{{"there", route_at(router, flow)}};
    if (request.ingress.empty()) routes["back"] = route_at(router, flow.reversed());
    return routes;
  };
  const Needs needs{.signed_for = Needs::Signed::kNothing, .scope = {.needs_history = false}, .follow_up = ask_router};
  question.answer(needs, [&](Heard& heard) { return trace(request, flow, heard); });
}

}  // namespace

void add_trace_command(CLI::App& app, int& status) {
  CLI::App* command = add_command(
      app, "trace", "Show a flow's path, and each link's delay, jitter, loss and load; exit status 1 if none",
      "tally trace 10.1.7.2 10.3.7.2 --tcp 40000:443");
  auto request = std::make_shared<TraceRequest>();
  command->add_option("SOURCE", request->source, "The flow's source address")->required();
  command->add_option("DESTINATION", request->destination, "Its destination address")->required();
  auto* udp = command->add_option("--udp", request->udp, "Its ports; one number stands for both [none: it is a ping]");
  auto* tcp = command->add_option("--tcp", request->tcp, "The same for TCP")->excludes(udp);
  for (CLI::Option* ports : {udp, tcp}) ports->type_name("SOURCE:DESTINATION");
  command->add_option("--ingress", request->ingress, "Where it enters the mesh [where traffic for SOURCE leaves]")
      ->type_name("NAME");
  command->callback([=, question = Question(*command, Question::Options::kJson, status)] {
    ask_for_trace(*request, flow_in(*request, *udp ? "udp" : *tcp ? "tcp" : "icmp"), question);
  });
}

}  // namespace tallymesh::cli
