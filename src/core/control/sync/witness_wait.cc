#include "control/sync/witness_wait.h"

#include <fmt/format.h>

namespace tallymesh {
namespace {

constexpr Duration kVouchingPause =
    1s;                                 // for each finding that waits, which leaves half of the queries to the operator
constexpr Duration kVouchingTime = 5s;  // before the operator is told

// Only the two ends of an accusation sign it.
std::set<RouterId> parties_and_signers_of(const verdict::Record& finding) {
  const Route named = verdict::route_of(finding.parties);
  std::set<RouterId> routers(named.begin(), named.end());
  for (const verdict::Record& ground : *finding.grounds)
    routers.insert({ground.parties.front().id, ground.parties.back().id});
  return routers;
}

}  // namespace

void WitnessWait::load(const std::map<std::string, std::string>& stored) {
  has_note_ = stored.contains(std::string(verdict::Ledger::kUnheardKey));
  ledger_.set_doubts_witnesses(has_note_ || !ledger_.is_whole());
}

void WitnessWait::on_restore() {
  heard_.clear();
  cases_.clear();
  ledger_.set_doubts_witnesses(true);
}

bool WitnessWait::has_heard_enough() {
  size_t heard = 0;
  for (const auto& link : context_.links.all()) {
    if (link->state() >= link::State::kHeld) heard_.insert(link->neighbor());
    heard += heard_.count(link->neighbor());
  }
  return heard > ledger_.f() || (heard > 0 && heard == context_.links.all().size());
}

// One neighbour's ledger can give the store a history, which makes it whole at the next start. But a restart must not
// end the wait.
void WitnessWait::keep_note(bool is_in_doubt) {
  if (std::exchange(has_note_, is_in_doubt) != is_in_doubt)
    ledger_.store_aside(verdict::Ledger::kUnheardKey, is_in_doubt ? "1" : "");
}

bool WitnessWait::poll(bool is_resumed) {
  if (!ledger_.doubts_witnesses()) return false;
  if (is_resumed || has_heard_enough()) {
    keep_note(false);
    cases_.clear();
    ledger_.set_doubts_witnesses(false);
    return true;
  }
  if (ledger_.is_starting() || !reviews_.due(context_.clock.now())) return false;
  std::map<std::string, Case> earlier = std::exchange(cases_, {});
  const std::vector<const verdict::Record*> findings = ledger_.waiting_findings();
  for (const verdict::Record* finding : findings)
    cases_[finding->key] = earlier.try_emplace(finding->key, Case{context_.clock.now()}).first->second;
  std::set<std::string> vouched;
  for (const verdict::Record* finding : findings) {
    if (is_vouched_for(*finding, cases_.at(finding->key))) vouched.insert(finding->key);
  }
  ledger_.release_findings(vouched);
  return !earlier.empty();
}

bool WitnessWait::is_vouched_for(const verdict::Record& finding, Case& open) {
  count_vouchers(finding, open);
  if (open.vouchers.size() > ledger_.f()) return true;
  const Instant now = context_.clock.now();
  if (now >= open.opened + kVouchingTime && !std::exchange(open.is_alarmed, true)) raise_alarm(finding);
  if (now < open.ask_again_at) return false;
  std::set<RouterId> left_out = parties_and_signers_of(finding);
  left_out.insert(context_.self.id());
  open.challenge = context_.random() | 1;
  open.ask_again_at = now + kVouchingPause * static_cast<int>(cases_.size());
  signed_queries_.ask(open.challenge, {finding.id()}, {.left_out = left_out});
  return false;
}

// The query may be shared, but only with questions that leave out the same routers.
void WitnessWait::count_vouchers(const verdict::Record& finding, Case& open) const {
  const wire::QueryOutcome* result = open.challenge == 0 ? nullptr : signed_queries_.result(open.challenge);
  const auto query = result ? wire::read_query(as_bytes(result->query)) : std::nullopt;
  if (!query) return;
  const size_t item = std::ranges::find(query->items(), finding.id()) - query->items().begin();
  for (const wire::QueryOutcome::Answer& answer : result->answers) {
    if (wire::holds(answer.says, item)) open.vouchers.insert(wire::router_id(answer.says.router()));
  }
}

void WitnessWait::raise_alarm(const verdict::Record& finding) {
  event_writer_.note(
      "alarm", fmt::format("{} follows from witnesses, but this router may have lost a pardon of their keys: it routes "
                           "round the accused, and seals nothing, until it hears from {}, or other routers vouch for "
                           "that verdict, or you run tally resume",
                           finding.id(), fmt::join(awaited(), ", ")));
}

std::set<RouterId> WitnessWait::accused() const {
  std::set<RouterId> routers;
  for (const verdict::Record* finding : ledger_.waiting_findings()) {
    for (const verdict::Record::Party& one : finding->parties) routers.insert(one.id);
  }
  return routers;
}

std::vector<std::string> WitnessWait::awaited() const {
  std::vector<std::string> names;
  if (cases_.empty()) return names;
  for (const auto& link : context_.links.all()) {
    if (!heard_.contains(link->neighbor())) names.push_back(context_.topology.name_of(link->neighbor()));
  }
  return names;
}

}  // namespace tallymesh
