#include "cli/probe_case.h"

#include <fmt/format.h>

#include <ctime>

#include "cli/durations.h"
#include "cli/output.h"
#include "operator/bad_input.h"
#include "operator/key_files.h"
#include "operator/probe_words.h"
#include "operator/wall_clock.h"
#include "wire/signed.h"

namespace tallymesh::cli {
namespace {

constexpr int kMostCertificates = 256;  // in one router's answer

// The rounds of one circuit between two routers.
struct ProbeCase {
  std::map<std::pair<uint32_t, uint32_t>, pb::Signed> certificates;    // by id and generation
  std::map<uint64_t, std::pair<pb::ProbeRound, probe::Round>> rounds;  // by ticket
};
// By the two ids, since a name can be given out again, and the circuit.
using ProbeCases = std::map<std::tuple<uint32_t, uint32_t, uint32_t>, ProbeCase>;

double moment_in(const std::string& option, const std::string& text, double now) {
  for (const char* format : {"%FT%T", "%FT%R", "%F %T", "%F %R", "%F"}) {
    std::tm local{.tm_isdst = -1};
    const char* rest = ::strptime(text.c_str(), format, &local);
    if (rest != nullptr && *rest == 0) return std::max(static_cast<double>(std::mktime(&local)), 0.0);
  }
  if (const auto ago_s = seconds_in(text)) return std::max(now - *ago_s, 0.0);
  throw BadInput(fmt::format("{} takes a local time such as 2027-01-10T02:00, or how long ago, such as 90m; not '{}'",
                             option, text));
}

std::vector<wire::Certificate> certificates_of(const std::string& name, const pb::ProbeEvidence& evidence,
                                               const wire::OperatorKey& key) {
  std::vector<wire::Certificate> found;
  for (const pb::Signed& envelope : evidence.certificates()) {
    const auto certificate = wire::Certificate::read(envelope);
    if (!certificate || certificate->name != name || !certificate->is_signed_by(key)) continue;
    const auto is_same_key = [&](const wire::Certificate& one) {
      return one.id == certificate->id && one.key == certificate->key;
    };
    if (std::ranges::none_of(found, is_same_key)) found.push_back(*certificate);
  }
  return found;
}

bool add_round(const pb::ProbeRound& signatures, const std::vector<wire::Certificate>& senders,
               const std::vector<wire::Certificate>& receivers, ProbeCases& cases) {
  for (const wire::Certificate& sender : senders) {
    for (const wire::Certificate& receiver : receivers) {
      auto round = probe::Round::open(signatures, sender, receiver);
      if (!round) continue;
      ProbeCase& its_case = cases[{number(sender.id), number(receiver.id), round->sent.circuit()}];
      const uint64_t ticket = round->sent.ticket();
      if (!its_case.rounds.try_emplace(ticket, signatures, std::move(*round)).second) return true;
      for (const wire::Certificate* end : {&sender, &receiver})
        its_case.certificates.try_emplace({number(end->id), end->generation}, end->envelope);
      return true;
    }
  }
  return false;
}

pb::ProbeEvidence evidence_in(const Json& reply) {
  pb::ProbeEvidence evidence;
  const auto bytes = from_hex(reply.at("evidence").get<std::string>());
  if (!bytes || !wire::parse(evidence, as_bytes(*bytes)) || evidence.certificates_size() > kMostCertificates ||
      !reply.at("left_out").is_number_unsigned())
    throw ControlError("its answer is malformed");
  evidence.DiscardUnknownFields();
  return evidence;
}

// False if that end was not heard.
bool add_answer_of(const std::string& router, const CaseRequest& request, Heard& heard, ProbeCases& cases) {
  const auto answer = std::ranges::find(heard.follow_ups, router, &incident::Answers::Answer::router);
  if (answer == heard.follow_ups.end()) return false;
  const pb::ProbeEvidence evidence = evidence_in(answer->reply);
  const wire::OperatorKey key = read_public_key(heard.mesh.operator_key());
  const auto senders = certificates_of(request.sender, evidence, key);
  const auto receivers = certificates_of(request.receiver, evidence, key);
  const auto unsigned_rounds = std::ranges::count_if(
      evidence.rounds(), [&](const pb::ProbeRound& round) { return !add_round(round, senders, receivers, cases); });
  if (unsigned_rounds > 0) {
    print_warning(
        fmt::format("{} of the rounds that {} gave are left out, as they are not signed by both ends under {}. After a "
                    "rotation, `tally key keep` with its socket mends that",
                    unsigned_rounds, router, heard.mesh.operator_key().string()));
  }
  heard.coverage.add_cut("rounds", answer->reply.at("left_out"), router);
  return true;
}

void write_case(const CaseRequest& request, const ProbeCase& its_case, const incident::Mesh& mesh) {
  std::vector<const std::pair<pb::ProbeRound, probe::Round>*> in_order;
  for (const auto& entry : its_case.rounds) in_order.push_back(&entry.second);
  std::ranges::stable_sort(in_order, {}, [](const auto* one) { return one->second.sent.from_ms(); });
  pb::ProbeEvidence evidence;
  evidence.set_format(probe::kEvidenceFormat);
  for (const auto& entry : its_case.certificates) *evidence.add_certificates() = entry.second;
  std::vector<probe::Round> rounds;
  for (const auto* one : in_order) {
    *evidence.add_rounds() = one->first;
    rounds.push_back(one->second);
  }
  const std::filesystem::path file = save_evidence(
      request.folder, fmt::format("probes:{}:{}", request.sender, request.receiver), evidence.SerializeAsString());
  const pb::ProbesSent& last = rounds.back().sent;
  print_line(fmt::format("{}, from {} to {} by the sender's clock. Signed by both ends.",
                         direction_text(request.sender, request.receiver, last),
                         clock_text(static_cast<double>(rounds.front().sent.from_ms()) / 1000),
                         clock_text(static_cast<double>(last.from_ms() + last.lasted_ms()) / 1000)));
  print_line(finding_text(probe::locate(rounds)));
  print_line(fmt::format("Wrote {}. To verify it: {}", file.string(), mesh.verify_command(file)));
}

Reply export_cases(const CaseRequest& request, Heard& heard) {
  ProbeCases cases;
  size_t unheard = 0;
  for (const std::string& end : {request.sender, request.receiver})
    unheard += !add_answer_of(end, request, heard, cases);
  if (cases.empty()) {
    if (heard.everyone.size() >= heard.accounts.size_of_mesh()) {  // a router that is cut off may have no map
      for (const std::string& end : {request.sender, request.receiver}) require_router(end, heard.everyone);
    }
    heard.coverage.add_unknown(unheard);
    throw BadInput(
        fmt::format("no probes from {} to {} are on record for that time; `tally show neighbors` lists "
                    "the links that are probed",
                    request.sender, request.receiver));
  }
  for (const auto& entry : cases) write_case(request, entry.second, heard.mesh);
  return {.print = [](bool) {}};
}

}  // namespace

void export_case(const CaseRequest& request, const Question& question) {
  if (request.sender == request.receiver) throw BadInput("name the two ends of a link");
  const double now = unix_time();
  const double from = moment_in("--from", request.from, now);
  // "Now" takes in the rounds of a router whose clock is ahead.
  const double to = request.to == CaseRequest().to ? 1e10 : moment_in("--to", request.to, now);
  if (from >= std::min(to, now)) throw BadInput("--from must lie before --to, and in the past");
  const auto ask_end = [&](const incident::Contact& router) {
    const bool is_sender = router.name == request.sender;
    if (!is_sender && router.name != request.receiver) return Json();
    Json reply = router.client.call({{"command", "probes"},
                                     {"neighbor", is_sender ? request.receiver : request.sender},
                                     {"outgoing", is_sender},
                                     {"from_ms", static_cast<uint64_t>(1000 * from)},
                                     {"until_ms", static_cast<uint64_t>(1000 * to)}});
    evidence_in(reply);  // so that nonsense costs only this answer
    return reply;
  };
  const Needs needs{.signed_for = Needs::Signed::kNothing,
                    .scope = {.needs_ledger = false, .needs_history = false},
                    .names_everyone = true,
                    .follow_up = ask_end};
  question.answer(needs, [&](Heard& heard) { return export_cases(request, heard); });
}

}  // namespace tallymesh::cli
