#include "router/canvass.h"

#include <queue>

#include "wire/packet.h"

namespace tallymesh {
namespace {

constexpr double kQueriesPerSecond = 2;  // along one route
constexpr double kQueryBurst = 10;
constexpr double kQueryJitter = 2;  // an asker keeps so many in reserve, as its queries may arrive closer together
constexpr size_t kMostQueriesWaiting = 16;

// All routes from one neighbour together, in kilobytes and at least one for each query. Each earlier router on the way
// halves that, so one that makes up routes spends its own share and not its relay's.
constexpr double kQueryKilobytesPerSecond = 128;
constexpr size_t kWayLength = 4;

constexpr Duration kCanvassMemory = 5s;  // the time in which an empty budget fills, and ample for any answer
constexpr Duration kAnswerIsLate = 500ms;

std::optional<Route> route_in(const pb::Canvass& message) {
  if (message.route_size() < 2 || message.route_size() > int{wire::kMaxRoute}) return std::nullopt;
  Route route;
  for (const uint32_t id : message.route()) {
    if (!wire::is_router_id(id) || std::ranges::count(route, wire::router_id(id)) > 0) return std::nullopt;
    route.push_back(wire::router_id(id));
  }
  return route;
}

pb::Control canvass_along(const Route& route) {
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
std::vector<RouterId> neighbors_of(RouterId router, const tally::Context& context) {
  std::vector<std::pair<uint32_t, RouterId>> by_cost;
  for (const routing::Edge& edge : context.topology.node(router).edges) {
    // Its own links serve as soon as their ledgers are level, even if it does not advertise them yet.
    const link::Link* own = router == context.self.id() ? context.links.find(edge.to) : nullptr;
    if (own ? own->state() >= link::State::kHeld : edge.up) by_cost.emplace_back(edge.cost, edge.to);
  }
  std::ranges::sort(by_cost);
  std::vector<RouterId> neighbors;
  neighbors.reserve(by_cost.size());
  for (const auto& [cost, neighbor] : by_cost) neighbors.push_back(neighbor);
  return neighbors;
}

}  // namespace

Budget Canvass::budget_of_askers() { return {kQueriesPerSecond, kQueryBurst - kQueryJitter}; }

bool Canvass::ask(uint64_t challenge, std::vector<std::string> items, const std::set<RouterId>& left_out) {
  for (Round& round : waiting_) {
    if (round.left_out != left_out) continue;
    pb::Query shared = with_question(round.query, challenge, items);
    if (!wire::fits(shared)) continue;
    round.query = std::move(shared);
    return true;
  }
  pb::Query query = with_question({}, challenge, std::move(items));
  if (!wire::fits(query) || waiting_.size() == kMostQueriesWaiting) return false;
  waiting_.push_back({std::move(query), left_out});
  return true;
}

const wire::Canvassed* Canvass::result(uint64_t challenge) const {
  const auto found = std::ranges::find_if(
      rounds_, [&](const Round& round) { return std::ranges::count(round.query.challenges(), challenge) > 0; });
  return found == rounds_.end() ? nullptr : &found->result;
}

// Of the last few seconds' queries. It proves nothing against a relay, and only chooses the next routes.
std::map<RouterId, size_t> Canvass::unanswered_by_relay() const {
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
// when it has enough, so its cost does not grow with the mesh.
std::vector<Route> Canvass::routes_to_nearest(const std::set<RouterId>& left_out) const {
  const verdict::ExcludedSet& excluded = context_.ledger.excluded();
  std::map<RouterId, size_t> unanswered = unanswered_by_relay();
  // Convicts crossed, queries unanswered by its relays, hops, and its turn at the last relay.
  using Way = std::tuple<size_t, size_t, size_t, size_t, Route>;
  std::priority_queue<Way, std::vector<Way>, std::greater<>> ways;
  ways.emplace(0, 0, 0, 0, Route{context_.self.id()});
  std::set<RouterId> reached;
  std::vector<Route> routes;
  while (!ways.empty() && routes.size() <= 2 * context_.ledger.f()) {
    const auto [convicts, doubts, hops, turn, route] = ways.top();
    ways.pop();
    const RouterId last = route.back();
    if (!reached.insert(last).second) continue;
    const bool is_convict = excluded.is_convicted(last);
    if (!is_convict && !left_out.contains(last)) routes.push_back(route);
    size_t turns = 0;
    for (const RouterId next : neighbors_of(last, context_)) {
      if (reached.contains(next) || route.size() == wire::kMaxRoute) continue;
      Route longer = route;
      longer.push_back(next);
      ways.emplace(convicts + is_convict, doubts + unanswered[last], hops + 1, turns++, std::move(longer));
    }
  }
  return routes;
}

void Canvass::begin(Round& round) {
  round.sent = context_.clock.now();
  const std::string& query = round.result.query = round.query.SerializeAsString();
  round.digest = as_text(crypto::sha256(as_bytes(query)));
  for (const Route& route : routes_to_nearest(round.left_out)) {
    ++round.result.asked;
    if (route.size() > 1) {
      send_query(route, 0, query);
      round.awaited.insert(route);
    } else if (const auto own = is_running_() ? holdings_.answer(as_bytes(query)) : std::nullopt) {
      take(round, route[0], *own);
    }
  }
}

void Canvass::take(Round& round, RouterId signer, const pb::Signed& envelope) {
  const wire::Certificate* certificate =
      signer == context_.self.id() ? &context_.self.certificate : context_.topology.certificate(signer);
  if (!certificate) return context_.counters.count(Reject::kUnknownSender);
  if (context_.ledger.excluded().is_dead_key(signer, certificate->generation))
    return context_.counters.count(Reject::kDeadKey);
  const auto says = wire::open_holding(envelope, *certificate, as_bytes(round.result.query));
  if (!says) return context_.counters.count(Reject::kBadSignature);
  round.result.answers.push_back({*says, envelope, certificate->envelope});
}

void Canvass::on_message(RouterId from, const pb::Canvass& message) {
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

void Canvass::on_query(const Route& route, size_t hop, const std::string& query) {
  const bool is_relay = hop + 1 < route.size();
  if (is_relay && !context_.links.find(route[hop + 1])) return context_.counters.count(Reject::kOffRoute);
  if (!admit(route, hop, query.size())) return context_.counters.count(Reject::kOverBudget);
  if (is_relay) {
    size_t& owed = by_route_.at(route).answers_owed;
    owed = std::min(owed + 1, static_cast<size_t>(kQueryBurst));
    return send_query(route, hop, query);
  }
  if (!is_running_()) return;
  const auto answer = holdings_.answer(as_bytes(query));
  if (!answer) return context_.counters.count(Reject::kMalformed);
  send_answer(route, hop, *answer);
}

void Canvass::on_answer(const Route& route, size_t hop, const pb::Signed& envelope) {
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
// spent only by those on it. What is refused spends nothing, and leaves nothing in the tables.
bool Canvass::admit(const Route& route, size_t hop, size_t bytes) {
  const Instant now = context_.clock.now();
  const auto has_room = [&](std::map<Route, Allowance>& all, const Route& key) {
    const auto found = all.find(key);
    return found == all.end() || found->second.budget.has_room(now);
  };
  const auto spend = [&](std::map<Route, Allowance>& all, const Route& key, Budget fresh, double tokens) {
    Allowance& allowance = all.try_emplace(key, Allowance{fresh}).first->second;
    allowance.budget.take(now, tokens);
    allowance.used = now;
  };
  std::vector<Route> ways;
  for (size_t length = 1; length <= std::min(hop, kWayLength); ++length)
    ways.emplace_back(&route[hop - length], &route[hop]);
  if (!has_room(by_route_, route) ||
      !std::ranges::all_of(ways, [&](const Route& way) { return has_room(by_way_, way); }))
    return false;
  spend(by_route_, route, {kQueriesPerSecond, kQueryBurst}, 1);
  double rate = kQueryKilobytesPerSecond;
  for (const Route& way : ways) {
    spend(by_way_, way, {rate, rate * seconds(kCanvassMemory)}, std::max(1.0, static_cast<double>(bytes) / 1024));
    rate /= 2;
  }
  return true;
}

// They wait with the traces, behind records, and take turns by the neighbour that they came from. All of them together
// get the turn of one asker.
void Canvass::send_query(const Route& route, size_t hop, const std::string& query) {
  pb::Control message = canvass_along(route);
  message.mutable_canvass()->set_query(query);
  context_.links.send(route[hop + 1], message, {kAnyRouter, route[hop == 0 ? 0 : hop - 1]});
}

void Canvass::send_answer(const Route& route, size_t hop, const pb::Signed& envelope) {
  pb::Control message = canvass_along(route);
  *message.mutable_canvass()->mutable_holding() = envelope;
  context_.links.send(route[hop - 1], message, {kAnyRouter, route[std::min(hop + 1, route.size() - 1)]});
}

void Canvass::forget() {
  const Instant oldest = context_.clock.now() - kCanvassMemory;
  while (!rounds_.empty() && rounds_.front().sent < oldest) rounds_.pop_front();
  for (auto* all : {&by_route_, &by_way_})
    std::erase_if(*all, [&](const auto& one) { return one.second.used < oldest; });
}

void Canvass::poll() {
  if (sweeps_.due(context_.clock.now())) forget();
  for (; !waiting_.empty() && own_.take(context_.clock.now()); waiting_.pop_front())
    begin(rounds_.emplace_back(std::move(waiting_.front())));
}

}  // namespace tallymesh
