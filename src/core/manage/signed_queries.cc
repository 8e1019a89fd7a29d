#include "manage/signed_queries.h"

#include <queue>

#include "boundary/long_routes.h"
#include "wire/packet.h"

namespace tallymesh {
namespace {

constexpr double kQueriesPerSecond = 2;  // along one route
constexpr double kQueryBurst = 10;
constexpr double kQueryJitter = 2;  // an asker keeps so many in reserve, as its queries may arrive closer together
constexpr size_t kMostQueriesWaiting = 16;

// All routes from one neighbour together. Each earlier router on the way halves that, so one that makes up routes
// spends its own share and not its relay's.
constexpr double kQueryKilobytesPerSecond = 128;
constexpr size_t kWayLength = 4;
constexpr double kLeastToSign = 1;  // kilobytes, for which a short query counts
constexpr double kLeastToRelay = 0.25;
constexpr double kPacedShare = 0.75;        // of a relay's budget: the rest is for those that are asked at once
constexpr size_t kMostQueriesPerPoll = 64;  // so that their answers fit into a link's queue
constexpr Duration kLongestRound = 30s;

constexpr Duration kQueryMemory = 5s;  // the time in which an empty budget fills, and ample for any answer
constexpr Duration kAnswerIsLate = 500ms;

TokenBucket budget_of_way(size_t length, double share = 1) {
  const double rate = share * std::ldexp(kQueryKilobytesPerSecond, 1 - static_cast<int>(length));
  return {rate, rate * seconds(kQueryMemory)};
}

double kilobytes(size_t bytes, double least) { return std::max(least, static_cast<double>(bytes) / 1024); }

// What is refused spends nothing, and leaves nothing in the tables.
bool has_room_for(auto& allowances, const Route& key, Instant now) {
  const auto found = allowances.find(key);
  return found == allowances.end() || found->second.budget.has_room(now);
}

void charge(auto& allowances, const Route& key, TokenBucket fresh, double tokens, Instant now) {
  auto& allowance = allowances.insert({key, {fresh}}).first->second;
  allowance.budget.take(now, tokens);
  allowance.used = now;
}

std::optional<Route> route_in(const pb::Canvass& message) {
  if (message.route_size() < 2 || message.route_size() > int{wire::kMaxRoute}) return std::nullopt;
  Route route;
  for (const uint32_t id : message.route()) {
    if (!wire::is_router_id(id) || std::ranges::count(route, wire::router_id(id)) > 0) return std::nullopt;
    route.push_back(wire::router_id(id));
  }
  return route;
}

pb::Control query_along(const Route& route) {
  pb::Control message;
  for (const RouterId router : route) message.mutable_canvass()->add_route(number(router));
  return message;
}

pb::Query with_question(pb::Query query, uint64_t challenge, std::vector<std::string> items) {
  items.insert(items.end(), query.items().begin(), query.items().end());
  std::ranges::sort(items);
  query.mutable_items()->Assign(items.begin(), std::unique(items.begin(), items.end()));
  query.add_challenges(challenge);
  return query;
}

// The cheapest first.
std::vector<RouterId> neighbors_of(RouterId router, const control::Context& context) {
  std::vector<std::pair<uint32_t, RouterId>> by_cost;
  for (const routing::Edge& edge : context.topology.node(router).edges) {
    // Its own links serve as soon as their ledgers are level, even if it does not advertise them yet.
    const link::Neighbor* own = router == context.self.id() ? context.links.find(edge.to) : nullptr;
    if (own ? own->state() >= link::State::kHeld : edge.up) by_cost.emplace_back(edge.cost, edge.to);
  }
  std::ranges::sort(by_cost);
  std::vector<RouterId> neighbors;
  neighbors.reserve(by_cost.size());
  for (const auto& [cost, neighbor] : by_cost) neighbors.push_back(neighbor);
  return neighbors;
}

}  // namespace

TokenBucket SignedQueries::budget_of_askers() { return {kQueriesPerSecond, kQueryBurst - kQueryJitter}; }

bool SignedQueries::ask(uint64_t challenge, std::vector<std::string> items, const Signers& signers) {
  for (Round& round : waiting_) {
    if (round.signers != signers) continue;
    pb::Query shared = with_question(round.query, challenge, items);
    if (!wire::fits(shared)) continue;
    round.query = std::move(shared);
    return true;
  }
  pb::Query query = with_question({}, challenge, std::move(items));
  if (!wire::fits(query) || waiting_.size() == kMostQueriesWaiting) return false;
  waiting_.push_back({std::move(query), signers});
  return true;
}

const wire::QueryOutcome* SignedQueries::result(uint64_t challenge) const {
  const auto found = std::ranges::find_if(
      rounds_, [&](const Round& round) { return std::ranges::count(round.query.challenges(), challenge) > 0; });
  return found == rounds_.end() ? nullptr : &found->result;
}

// Of the last few seconds' queries. It proves nothing against a relay, and only chooses the next routes.
std::map<RouterId, size_t> SignedQueries::unanswered_by_relay() const {
  std::map<RouterId, size_t> counts;
  for (const Round& round : rounds_) {
    if (context_.clock.now() - round.sent < kAnswerIsLate) continue;
    for (const Route& route : round.awaited) {
      for (size_t hop = 1; hop < route.size(); ++hop) ++counts[route[hop]];
    }
  }
  return counts;
}

// Beyond the neighbours, relays take turns, so that one of them can hide few of the answers. A convict relays only
// where there is no other way, and next to last comes one by which queries have just gone unanswered. The search ends
// when it has enough, so its cost grows only with the signers.
std::vector<Route> SignedQueries::routes_to(const Signers& signers) const {
  const verdict::ExcludedSet& excluded = context_.ledger.excluded();
  std::map<RouterId, size_t> unanswered = unanswered_by_relay();
  // Convicts crossed, queries unanswered by its relays, hops, and its turn at the last relay.
  using Rank = std::array<size_t, 4>;
  using Way = std::pair<Rank, Route>;
  std::priority_queue<Way, std::vector<Way>, std::greater<>> ways;
  ways.emplace(Rank{}, Route{context_.self.id()});
  std::set<RouterId> reached;
  std::map<RouterId, Rank> best;
  std::vector<Route> routes;
  while (!ways.empty() && routes.size() < std::max(few(), signers.routers)) {
    const auto [rank, route] = ways.top();
    const auto [convicts, doubts, hops, turn] = rank;
    ways.pop();
    const RouterId last = route.back();
    if (!reached.insert(last).second) continue;
    const bool is_convict = excluded.is_convicted(last);
    if (!is_convict && !signers.left_out.contains(last)) routes.push_back(route);
    size_t turns = 0;
    for (const RouterId next : neighbors_of(last, context_)) {
      if (reached.contains(next) || route.size() == wire::kMaxRoute) continue;
      const Rank onward{convicts + is_convict, doubts + unanswered[last], hops + 1, turns++};
      Rank& so_far = best.try_emplace(next, onward).first->second;
      if (so_far < onward) continue;
      so_far = onward;
      Route longer = route;
      longer.push_back(next);
      ways.emplace(onward, std::move(longer));
    }
  }
  return routes;
}

void SignedQueries::begin(Round& round) {
  round.begun = round.sent = context_.clock.now();
  const std::string& query = round.result.query = round.query.SerializeAsString();
  round.digest = as_text(crypto::sha256(as_bytes(query)));
  for (const Route& route : routes_to(round.signers)) {
    round.result.round_trip = std::max(round.result.round_trip, 2 * routing::wire_time(context_.topology, route));
    if (++round.result.asked > few()) {
      round.unsent.push_back(route);
    } else if (route.size() > 1) {
      send_query(route, 0, query);
      round.awaited.insert(route);
    } else if (const auto own = is_running_() ? query_answers_.answer(as_bytes(query)) : std::nullopt) {
      take(round, route[0], *own);
    }
  }
}

void SignedQueries::send_more(Round& round) {
  const Instant now = context_.clock.now();
  if (now > round.begun + kLongestRound) round.unsent.clear();
  size_t sent = 0;
  round.unsent.remove_if([&](const Route& route) {
    if (sent == kMostQueriesPerPoll || !pace(route, round.result.query.size())) return false;
    ++sent;
    round.sent = now;
    round.awaited.insert(route);
    send_query(route, 0, round.result.query);
    return true;
  });
}

// The routes of a round make a tree, so no way further out carries more than the beginning that leads to it.
bool SignedQueries::pace(const Route& route, size_t bytes) {
  const Instant now = context_.clock.now();
  const size_t relays = std::min(route.size() - 2, kWayLength);
  const auto up_to = [&](size_t relay) { return Route(&route[1], &route[relay + 1]); };
  for (size_t relay = relays; relay > 0; --relay) {
    if (!has_room_for(paces_, up_to(relay), now)) return false;
  }
  for (size_t relay = relays; relay > 0; --relay)
    charge(paces_, up_to(relay), budget_of_way(relay, kPacedShare), kilobytes(bytes, kLeastToRelay), now);
  return true;
}

void SignedQueries::take(Round& round, RouterId signer, const pb::Signed& envelope) {
  const wire::Certificate* certificate =
      signer == context_.self.id() ? &context_.self.certificate : context_.topology.certificate(signer);
  if (!certificate) return context_.counters.count(Reject::kUnknownSender);
  if (context_.ledger.excluded().is_dead_key(signer, certificate->generation))
    return context_.counters.count(Reject::kDeadKey);
  const auto says = wire::open_holding(envelope, *certificate, as_bytes(round.result.query));
  if (!says) return context_.counters.count(Reject::kBadSignature);
  round.result.answers.push_back({*says, envelope, certificate->envelope});
}

void SignedQueries::on_message(RouterId from, const pb::Canvass& message) {
  const auto route = route_in(message);
  if (!route || message.content_case() == pb::Canvass::CONTENT_NOT_SET ||
      message.query().size() > wire::kLargestQuery || message.holding().body().size() > limits::kLargestBody ||
      message.holding().signature().size() > limits::kLargestBody)
    return context_.counters.count(Reject::kMalformed);
  const size_t hop = std::ranges::find(*route, context_.self.id()) - route->begin();
  const size_t sender = std::ranges::find(*route, from) - route->begin();
  if (std::max(hop, sender) == route->size() || (message.has_query() ? sender + 1 != hop : hop + 1 != sender))
    return context_.counters.count(Reject::kOffRoute);
  if (message.has_query()) return on_query(*route, hop, message.query());
  pb::Signed envelope;  // without whatever a liar has added to it
  envelope.set_body(message.holding().body());
  envelope.set_signature(message.holding().signature());
  on_answer(*route, hop, envelope);
}

void SignedQueries::on_query(const Route& route, size_t hop, const std::string& query) {
  const bool is_relay = hop + 1 < route.size();
  if (is_relay && !context_.links.find(route[hop + 1])) return context_.counters.count(Reject::kOffRoute);
  if (!admit(route, hop, query.size())) return context_.counters.count(Reject::kOverBudget);
  if (is_relay) {
    size_t& owed = by_route_.at(route).answers_owed;
    owed = std::min(owed + 1, static_cast<size_t>(kQueryBurst));
    return send_query(route, hop, query);
  }
  if (!is_running_()) return;
  const auto answer = query_answers_.answer(as_bytes(query));
  if (!answer) return context_.counters.count(Reject::kMalformed);
  send_answer(route, hop, *answer);
}

void SignedQueries::on_answer(const Route& route, size_t hop, const pb::Signed& envelope) {
  if (hop > 0) {
    const auto relayed = by_route_.find(route);
    if (relayed == by_route_.end() || relayed->second.answers_owed == 0)
      return context_.counters.count(Reject::kUnexpected);
    --relayed->second.answers_owed;
    return send_answer(route, hop, envelope);
  }
  const std::string digest = wire::peek<pb::Holding>(envelope).value_or(pb::Holding()).query();
  for (Round& round : rounds_) {
    if (!round.awaited.contains(route) || digest != round.digest) continue;
    round.awaited.erase(route);
    return take(round, route.back(), envelope);
  }
  context_.counters.count(Reject::kUnexpected);
}

// Any router on a route can make up the part before it, but none can leave itself out. So the budget of a route can be
// spent only by those on it.
bool SignedQueries::admit(const Route& route, size_t hop, size_t bytes) {
  const Instant now = context_.clock.now();
  std::vector<Route> ways;
  for (size_t length = 1; length <= std::min(hop, kWayLength); ++length)
    ways.emplace_back(&route[hop - length], &route[hop]);
  if (!has_room_for(by_route_, route, now) ||
      !std::ranges::all_of(ways, [&](const Route& way) { return has_room_for(by_way_, way, now); }))
    return false;
  charge(by_route_, route, {kQueriesPerSecond, kQueryBurst}, 1, now);
  const double size = kilobytes(bytes, hop + 1 < route.size() ? kLeastToRelay : kLeastToSign);
  for (const Route& way : ways) charge(by_way_, way, budget_of_way(way.size()), size, now);
  return true;
}

// They wait with the traces, behind records, and take turns by the neighbour that they came from. All of them together
// get the turn of one asker.
void SignedQueries::send_query(const Route& route, size_t hop, const std::string& query) {
  pb::Control message = query_along(route);
  message.mutable_canvass()->set_query(query);
  context_.links.send(route[hop + 1], message, {kAnyRouter, route[hop == 0 ? 0 : hop - 1]});
}

void SignedQueries::send_answer(const Route& route, size_t hop, const pb::Signed& envelope) {
  pb::Control message = query_along(route);
  *message.mutable_canvass()->mutable_holding() = envelope;
  context_.links.send(route[hop - 1], message, {kAnyRouter, route[std::min(hop + 1, route.size() - 1)]});
}

void SignedQueries::forget() {
  const Instant oldest = context_.clock.now() - kQueryMemory;
  std::erase_if(rounds_, [&](const Round& round) { return round.sent < oldest; });
  for (auto* all : {&by_route_, &by_way_, &paces_})
    std::erase_if(*all, [&](const auto& one) { return one.second.used < oldest; });
}

void SignedQueries::poll() {
  if (sweeps_.due(context_.clock.now())) forget();
  for (auto next = waiting_.begin(); next != waiting_.end();) {
    const auto is_leaving = [](const Round& round) { return !round.unsent.empty(); };
    if (next->signers.routers > few() && std::ranges::any_of(rounds_, is_leaving)) {
      ++next;
      continue;
    }
    if (!own_.take(context_.clock.now())) break;
    begin(rounds_.emplace_back(std::move(*next)));
    next = waiting_.erase(next);
  }
  for (Round& round : rounds_) send_more(round);
}

}  // namespace tallymesh
