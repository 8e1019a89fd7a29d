// Follows one packet along its route. The question goes out hop by hop, each router signing after the one before; the
// statements come back the same way, and every router that they pass looks for contradictions in them.
#pragma once

#include <functional>
#include <map>

#include "control/audit/judge.h"
#include "control/audit/penalty.h"
#include "control/audit/witness.h"
#include "control/context.h"

namespace tallymesh::audit {

class Tracer {
 public:
  // For the asker: trouble lies on the link from route[hop], or at one of its ends.
  using OnTrouble = std::function<void(const Route& route, size_t hop, bool is_contradiction, std::string_view why)>;
  // Also for the asker, and only for its records: the packet of its own statement got no further than that link.
  using OnLoss = std::function<void(const pb::Statement& own, size_t hop, bool is_contradiction)>;
  using OnSilence = std::function<void(std::span<const RouterId> rest)>;  // of the route, from this router on
  using Edit = std::function<void(Bytes subject, pb::Statement&)>;

  Tracer(control::Context& context, Penalty& penalty, OnTrouble on_trouble)
      : context_(context), penalty_(penalty), on_trouble_(std::move(on_trouble)) {}

  void set_on_loss(OnLoss on_loss) { on_loss_ = std::move(on_loss); }
  void set_on_silence(OnSilence on_silence) { on_silence_ = std::move(on_silence); }
  // Sees each statement before it is signed.
  void set_edit(Edit edit) { edit_ = std::move(edit); }

  // The caller keeps to limits::kTracesPerSecond. `is_lone` is as in count::Damage.
  void ask(pb::Question question, Bytes subject, bool is_lone = false);
  // Until then no question is asked about a packet that is missing there.
  Instant next_question(RouterId egress, bool is_lone) const;
  // For the caller's budget: the worth of its long traces that have since found a new contradiction. At their full
  // price a liar far away would be named only after its accusations had been flooded one by one. Each costs the liar a
  // link.
  double take_refund(pb::Question question) { return std::exchange(refunds_[question == pb::SURPLUS], 0); }

  // Both return whether the asker's budget has paid for the work. The link must not pay as well: a correct neighbour
  // relays for any number of askers, and if its messages had to wait, it would seem not to answer.
  bool on_trace(RouterId from, const pb::Trace& trace);
  bool on_testimony(RouterId from, const pb::Testimony& testimony);
  void poll();
  // Lately, and in the session that is still open.
  bool has_denied_our_time(RouterId neighbor) const;

 private:
  struct Standing {
    bool is_paid_for;      // by the asker's budget, so that the question may be passed on
    bool follows_up;       // as in pb::Trace
    bool is_lone = false;  // at the asker
  };

  struct Open {
    Route trail;
    size_t hop;
    std::vector<verdict::Statement> statements;  // the previous router's unless we asked, ours, then those beyond
    Instant stamped;
    Instant deadline;
    bool follows_up;
    bool is_lone;

    size_t own() const { return hop > 0 ? 1 : 0; }
    std::span<const RouterId> signers() const { return std::span(trail).subspan(hop - own()); }
  };

  struct Waiting {
    std::string subject;
    verdict::Statement previous;
    pb::Signed opening;
    Instant until;
    bool follows_up;
  };

  struct Pause {
    Duration length{};
    Instant until{};
  };

  void answer_waiting();
  std::optional<verdict::Statement> believe(const pb::Signed& envelope, RouterId signer) const;
  bool must_check_all(const Open& open, size_t from) const;
  void cut_at_first_forgery(Open& open, size_t from);
  bool reject(Reject reason);
  Instant stamped(const Subject& subject) const;
  bool admit(const Subject& subject, const pb::Signed& opening);
  TokenBucket new_budget() const;
  TokenBucket& budget_of(RouterId asker);
  bool has_room_ahead(const Subject& subject);
  boundary::LookupResult look_up(const Subject& subject, boundary::Lookup::Search search);
  void answer(const Subject& subject, const boundary::LookupResult& found, Standing standing,
              std::optional<verdict::Statement> previous, const pb::Signed* opening);
  void pass_on(const Subject& subject, Open open, const pb::Signed* opening);
  void conclude(const Open& open);
  void refund(const Open& open);
  void accuse(std::span<const verdict::Statement> statements, bool follows_up);
  void pace(const Open& open, bool has_contradiction);
  void tell_asker(const Open& open, std::span<const std::span<const verdict::Statement>> contradictions);

  control::Context& context_;
  Penalty& penalty_;
  OnTrouble on_trouble_;
  OnLoss on_loss_ = [](const pb::Statement&, size_t, bool) {};
  OnSilence on_silence_ = [](std::span<const RouterId>) {};
  Edit edit_;
  std::map<std::string, Open> open_;       // by the digest of our statement
  std::map<std::string, Instant> served_;  // openings, which an attacker could replay to spend the asker's budget
  std::map<RouterId, TokenBucket> askers_;
  std::map<RouterId, TokenBucket> surplus_;  // by the neighbour that is asked
  std::vector<Waiting> waiting_;             // only questions that are paid for, so no asker can crowd out another
  // By egress, and apart for lone losses: those must not wait because reports were late, or the egress stalled.
  std::map<std::pair<RouterId, bool>, Pause> pauses_;
  std::map<RouterId, Instant> contradicted_;  // by the far end: when our last trace came back with a contradiction
  std::map<RouterId, Instant> denials_;       // by neighbour: the last route header whose time it denied
  std::array<double, 2> refunds_{};           // for missing packets, and for surplus ones
};

}  // namespace tallymesh::audit
