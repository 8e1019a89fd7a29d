// One router's word on verdicts may be stale or false. So a router puts a query to those nearest to it, and each that
// is running signs which of the items it holds. More than f such answers include a correct router's, and the fresh
// number in the query shows them to be new. It takes those of most of the mesh to show that the asker is not cut off
// from it.
//
// Each signer is asked along a route of its own, so the asker sends a message for every signature that it causes.
// Relays check no signature. They pass on one message for each that they get, and only as the way that it came by has
// a budget for: see admit().
#pragma once

#include <deque>
#include <list>

#include "base/pacing.h"
#include "control/context.h"
#include "manage/query_answers.h"

namespace tallymesh {

class SignedQueries {
 public:
  // The nearest that are neither convicted nor left out. This one is the nearest.
  struct Signers {
    size_t routers = 0;  // 2f + 1 are always asked, and at once. The rest wait for their relays' budgets
    std::set<RouterId> left_out;
    bool operator==(const Signers&) const = default;
  };

  SignedQueries(control::Context& context, const audit::Admissions& admissions, const Orders& orders,
                std::function<size_t()> certified_size, std::function<bool()> is_running)
      : context_(context),
        query_answers_(context, admissions, orders, std::move(certified_size)),
        is_running_(std::move(is_running)) {}

  // Questions that come faster than signers answer them wait, and share a query. False if it is too long, or too many
  // are waiting.
  bool ask(uint64_t challenge, std::vector<std::string> items, const Signers& signers);
  // Null until the query has left, and again some seconds later. The answers in it are verified.
  const wire::QueryOutcome* result(uint64_t challenge) const;

  void on_message(RouterId from, const pb::Canvass& message);
  void poll();

 private:
  struct Round {
    pb::Query query;
    Signers signers;
    wire::QueryOutcome result;
    std::string digest;  // of the query
    std::set<Route> awaited;
    std::list<Route> unsent;
    Instant begun{};
    Instant sent{};  // along the latest route
  };
  struct Allowance {
    TokenBucket budget;
    Instant used{};
    size_t answers_owed = 0;
  };

  static TokenBucket budget_of_askers();
  std::map<RouterId, size_t> unanswered_by_relay() const;
  std::vector<Route> routes_to(const Signers& signers) const;
  size_t few() const { return 2 * context_.ledger.f() + 1; }
  void begin(Round& round);
  void send_more(Round& round);
  bool pace(const Route& route, size_t bytes);
  void take(Round& round, RouterId signer, const pb::Signed& envelope);
  void on_query(const Route& route, size_t hop, const std::string& query);
  void on_answer(const Route& route, size_t hop, const pb::Signed& envelope);
  bool admit(const Route& route, size_t hop, size_t bytes);
  void send_query(const Route& route, size_t hop, const std::string& query);
  void send_answer(const Route& route, size_t hop, const pb::Signed& envelope);
  void forget();

  control::Context& context_;
  QueryAnswers query_answers_;
  std::function<bool()> is_running_;
  std::list<Round> waiting_;
  std::deque<Round> rounds_;  // that have left
  TokenBucket own_ = budget_of_askers();
  std::map<Route, Allowance> by_route_;
  std::map<Route, Allowance> by_way_;  // the last few routers before this one
  std::map<Route, Allowance> paces_;   // the first few of this one's own routes, as their relays count them
  Ticker sweeps_{1s};
};

}  // namespace tallymesh
