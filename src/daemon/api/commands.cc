#include "daemon/api/commands.h"

#include <netinet/icmp6.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/ip_icmp.h>
#include <netinet/udp.h>

#include "base/codec.h"
#include "daemon/probe/round_files.h"
#include "daemon/store/mesh_folder.h"
#include "operator/key_files.h"
#include "operator/running_files.h"
#include "operator/status_parts.h"
#include "operator/yaml.h"
#include "wire/certificate.h"
#include "wire/traffic.pb.h"

namespace tallymesh {
namespace {

Json done_unless(const std::string& refusal) {
  if (!refusal.empty()) throw BadInput(refusal);
  return Json::object();
}

wire::Address address_in(const std::string& text) {
  if (const auto address = parse_address(text)) return *address;
  throw BadInput("'" + text + "' is not an IP address");
}

uint8_t protocol_in(const std::string& name, bool is_ipv4) {
  if (name == "udp") return IPPROTO_UDP;
  if (name == "tcp") return IPPROTO_TCP;
  if (name == "icmp") return is_ipv4 ? uint8_t{IPPROTO_ICMP} : uint8_t{IPPROTO_ICMPV6};
  throw BadInput("the protocol is udp, tcp or icmp");
}

uint16_t port_in(const Json& request, const char* key) {
  const int64_t port = request.value(key, int64_t{0});
  if (port < 0 || port > UINT16_MAX) throw BadInput("a port lies between 0 and 65535");
  return htons(port);
}

// As much of one as decides its route. TCP has its ports where UDP has, and ICMP an echo request's type.
Buffer packet_of_flow(const Json& request) {
  const wire::Address source = address_in(request.at("source"));
  const wire::Address destination = address_in(request.at("destination"));
  if (wire::is_ipv4(source) != wire::is_ipv4(destination)) throw BadInput("give two IPv4 or two IPv6 addresses");
  const uint8_t protocol = protocol_in(request.value("protocol", "udp"), wire::is_ipv4(source));
  Buffer packet;
  if (wire::is_ipv4(source)) {
    put(packet, iphdr{.ihl = 5,
                      .version = 4,
                      .tot_len = htons(sizeof(iphdr) + sizeof(udphdr)),
                      .protocol = protocol,
                      .saddr = load<uint32_t>(&source[12]),
                      .daddr = load<uint32_t>(&destination[12])});
  } else {
    put(packet, ip6_hdr{{{htonl(6U << 28), htons(sizeof(udphdr)), protocol, 0}},
                        load<in6_addr>(source.data()),
                        load<in6_addr>(destination.data())});
  }
  const uint16_t first = protocol == IPPROTO_ICMP     ? ICMP_ECHO
                         : protocol == IPPROTO_ICMPV6 ? ICMP6_ECHO_REQUEST
                                                      : port_in(request, "source_port");
  put(packet, std::array<uint16_t, 4>{first, port_in(request, "destination_port")});
  return packet;
}

// Turning a large status into JSON takes longer than gathering it, and needs nothing of the router.
std::function<Json()> gather_status(const CommandTarget& target, const Json& request) {
  const auto detail = request.value("only_routers", false) ? Router::Detail::kWithRouters
                      : request.value("full", false)       ? Router::Detail::kFull
                                                           : Router::Detail::kBrief;
  std::optional<std::set<std::string>> known;
  if (request.contains("known")) request.at("known").get_to(known.emplace());
  pb::Status status = target.router.status(detail);
  const bool has_map = request.value("map", true);
  return [status = std::move(status), has_map, process = target.process(), known = std::move(known)]() mutable {
    if (!has_map) status.clear_routers();
    if (!has_map) status.clear_links();
    Json reply = known ? status_in_parts(std::move(status), *known) : to_json(status);
    reply["process"] = to_json(process);
    return reply;
  };
}

Json status(const CommandTarget& target, const Json& request) { return gather_status(target, request)(); }

Json events(const CommandTarget& target, const Json& request) {
  Json reply = target.events.since(request.value("since", uint64_t{0}));
  if (!request.value("dates", false)) return reply;
  Json& dates = reply["dates"] = Json::array();
  for (const pb::Spell& spell : target.router.verdict_dates()) dates.push_back(to_json(spell));
  return reply;
}

Json route_of(const CommandTarget& target, const Json& request) {
  const Buffer packet = packet_of_flow(request);
  Json names = Json::array();
  for (const RouterId id : target.router.forecast_route(packet)) names.push_back(target.router.name_of(id));
  return {{"routers", names}};
}

Json evidence(const CommandTarget& target, const Json& request) {
  const std::string id = request.at("id");
  const auto found = target.router.evidence(id);
  if (!found && target.router.status(Router::Detail::kBrief).state() != "running")
    throw BadInput("this router has not caught up, so it may lack the evidence for '" + id + "'; ask another");
  if (!found) throw BadInput("this router has no evidence for '" + id + "'; `tally show exclusions` lists the ids");
  return {{"evidence", to_hex(as_bytes(found->SerializeAsString()))}};
}

// It reads the disk, and needs nothing of the router.
std::function<Json()> gather_probes(const CommandTarget& target, const Json& request) {
  const std::filesystem::path within = rounds_folder({}, request.at("neighbor"), request.at("outgoing"));
  const uint64_t from_ms = request.value("from_ms", uint64_t{0});
  const uint64_t until_ms = request.value("until_ms", UINT64_MAX);
  return [=, config = target.config]() -> Json {
    const StoredRounds rounds = read_rounds(mesh_folder(config) / within, from_ms, until_ms);
    return {{"evidence", to_hex(as_bytes(rounds.evidence))}, {"left_out", rounds.left_out}};
  };
}

Json probes(const CommandTarget& target, const Json& request) { return gather_probes(target, request)(); }

std::string hex(const pb::Signed& envelope) { return to_hex(as_bytes(envelope.SerializeAsString())); }

Json hex(const std::vector<pb::Signed>& envelopes) {
  Json all = Json::array();
  for (const pb::Signed& one : envelopes) all.push_back(hex(one));
  return all;
}

Json certificates(const CommandTarget& target, const Json& /*request*/) {
  return {{"certificates", hex(target.router.certificates())}};
}

Json advertisement(const CommandTarget& target, const Json& request) {
  const uint32_t id = request.at("router");
  const auto found = wire::is_router_id(id) ? target.router.advertisement_of(wire::router_id(id)) : std::nullopt;
  if (!found) throw BadInput("this router knows of none with that id");
  return {{"certificate", hex(found->first)}, {"advertisement", hex(found->second)}};
}

Json declarations(const CommandTarget& target, const Json& request) {
  Json records = Json::array();
  for (const pb::Record& one : target.router.declarations_of(request.at("author").get<std::string>()))
    records.push_back(to_hex(as_bytes(one.SerializeAsString())));
  return {{"records", records}};
}

Json credentials(const CommandTarget& target, const Json& /*request*/) {
  return {{"certificate", hex(target.router.certificate())},
          {"pardons", hex(target.router.pardons())},
          {"namesakes", hex(target.router.namesakes())}};
}

Json traffic(const CommandTarget& target, const Json& /*request*/) {
  return {{"traffic", to_hex(as_bytes(target.router.traffic().SerializeAsString()))}};
}

Json running_files(const CommandTarget& target, const Json& /*request*/) { return describe_files(target.config); }

// A rotation must also keep the certificates that only stored rounds of probes rest on, which takes the disk.
std::function<Json()> gather_operators_words(const CommandTarget& target, const Json& request) {
  const auto config = request.value("of_probes", false) ? std::optional(target.config) : std::nullopt;
  return [words = target.router.operators_words(), config]() mutable -> Json {
    if (config) std::ranges::move(certificates_of_rounds(mesh_folder(*config)), std::back_inserter(words.certificates));
    return {{"key", to_hex(words.key)},
            {"certificates", hex(words.certificates)},
            {"pardons", hex(words.pardons)},
            {"orders", hex(words.orders)},
            {"convicts", words.convicts}};
  };
}

Json operators_words(const CommandTarget& target, const Json& request) {
  return gather_operators_words(target, request)();
}

Json prove_name(const CommandTarget& target, const Json& request) {
  const pb::Signed proof = target.router.prove_name(request.at("challenge"));
  return {{"certificate", hex(target.router.certificate())}, {"proof", hex(proof)}};
}

pb::Signed envelope_in(const Json& text, const std::string& what) {
  const auto bytes = from_hex(text.get<std::string>());
  pb::Signed envelope;
  if (!bytes || !envelope.ParseFromString(*bytes)) throw BadInput("this is not " + what + " file in hex");
  return envelope;
}

Json pardon(const CommandTarget& target, const Json& request) {
  return done_unless(target.router.submit_pardon(envelope_in(request.at("pardon"), "a pardon")));
}

Json order(const CommandTarget& target, const Json& request) {
  return done_unless(target.router.submit_order(envelope_in(request.at("order"), "an order")));
}

Json drain(const CommandTarget& target, const Json& request) {
  const bool drained = request.value("drained", true);
  if (const std::string neighbor = request.value("neighbor", ""); !neighbor.empty())
    return done_unless(target.router.set_link_drained(neighbor, drained));
  target.router.set_drained(drained, request.value("keep", false));
  return Json::object();
}

Json resume(const CommandTarget& target, const Json& request) {
  const auto listed = request.contains("routers") ? std::optional(request.at("routers").get<uint32_t>()) : std::nullopt;
  return done_unless(target.router.resume(request.value("despite_partition", false), listed));
}

Json sync_barrier(const CommandTarget& target, const Json& request) {
  const uint32_t call = request.contains("call") ? request.at("call").get<uint32_t>() : target.router.call_roll();
  return {{"call", call}, {"answered", target.router.is_roll_answered(call)}};
}

Json conviction_poll(const CommandTarget& target, const Json& request) {
  if (request.contains("call") && !target.router.request_conviction_poll(request.at("call")))
    return {{"answers", Json::array()}, {"wait", true}};
  return {{"answers", hex(target.router.conviction_poll_answers())}};
}

// Certificates can be long, so a tool that asks again says how many answers it has.
Json signed_query(const CommandTarget& target, const Json& request) {
  const uint64_t challenge = request.at("challenge");
  if (request.contains("items"))
    return done_unless(target.router.signed_query(challenge, request.at("items"), request.value("routers", size_t{0})));
  const auto result = target.router.query_outcome(challenge);
  if (!result) return Json::object();
  Json answers = Json::array();
  for (size_t next = request.value("since", size_t{0}); next < result->answers.size(); ++next) {
    const wire::QueryOutcome::Answer& one = result->answers[next];
    answers.push_back({{"holding", hex(one.envelope)}, {"certificate", hex(one.certificate)}});
  }
  return {{"query", to_hex(as_bytes(result->query))},
          {"asked", result->asked},
          {"round_trip_ms", result->round_trip / 1ms},
          {"answers", answers}};
}

enum class CommandKind {
  kQuestion,  // all that a NOC may ask
  kInquiry,   // changes nothing either, but makes work for the whole mesh
  kChange,
};

struct Command {
  std::string_view name;
  CommandKind kind;
  Json (*run)(const CommandTarget&, const Json&);
};

// tests/e2e/test_stopped_commands.py reads this list, and needs a case for each change.
constexpr Command kCommands[] = {
    {"status", CommandKind::kQuestion, status},
    {"events", CommandKind::kQuestion, events},
    {"route_of", CommandKind::kQuestion, route_of},
    {"evidence", CommandKind::kQuestion, evidence},
    {"pardon", CommandKind::kChange, pardon},
    {"order", CommandKind::kChange, order},
    {"drain", CommandKind::kChange, drain},
    {"resume", CommandKind::kChange, resume},
    {"credentials", CommandKind::kQuestion, credentials},
    {"signed", CommandKind::kQuestion, operators_words},
    {"advertisement", CommandKind::kQuestion, advertisement},
    {"prove_name", CommandKind::kQuestion, prove_name},
    {"roll_call", CommandKind::kInquiry, sync_barrier},
    {"muster", CommandKind::kInquiry, conviction_poll},
    {"canvass", CommandKind::kQuestion, signed_query},
    {"certificates", CommandKind::kQuestion, certificates},
    {"declarations", CommandKind::kQuestion, declarations},
    {"traffic", CommandKind::kQuestion, traffic},
    {"files", CommandKind::kQuestion, running_files},
    {"probes", CommandKind::kQuestion, probes},
};

bool is_of_kind(const std::string& name, CommandKind kind) {
  return std::ranges::any_of(kCommands, [&](const Command& one) { return one.name == name && one.kind == kind; });
}

}  // namespace

bool changes_the_router(const Json& request) { return is_of_kind(request.at("command"), CommandKind::kChange); }

Json run_command(const CommandTarget& target, const Json& request) {
  const std::string wanted = request.at("command");
  std::vector<std::string_view> names{"reload", "customer"};
  for (const auto& [name, kind, command] : kCommands) {
    if (name == wanted) return command(target, request);
    names.push_back(name);
  }
  throw BadInput("unknown command '" + wanted + "'; " + suggest(wanted, names));
}

std::function<Json()> answer_question(const CommandTarget& target, const Json& request) {
  const std::string wanted = request.at("command");
  if (!is_of_kind(wanted, CommandKind::kQuestion))
    throw BadInput("the NOC's listener is read-only; '" + wanted + "' needs the router's own control socket");
  if (wanted == "status") return gather_status(target, request);
  if (wanted == "signed") return gather_operators_words(target, request);
  if (wanted == "probes") return gather_probes(target, request);
  if (wanted == "files") return [config = target.config] { return describe_files(config); };  // it may have many routes
  return [answer = std::make_shared<Json>(run_command(target, request))] { return std::move(*answer); };
}

}  // namespace tallymesh
