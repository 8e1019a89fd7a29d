// Running routers beside one that holds a real key and does whatever the input says. Nothing may crash, and no
// verdict may fall on correct routers alone.
//
// The input is a script of moves. Most moves spoil something genuine, since random bytes would rarely get past the
// first check: a protobuf merged into a message overrides just the fields that it has.
#include <fuzzer/FuzzedDataProvider.h>

#include <algorithm>

#include "base/limits.h"
#include "fuzz.h"
#include "mesh.h"
#include "wire/signed.h"

namespace tallymesh::fuzzing {
namespace {

enum class Move : uint8_t {
  kWait,
  kSendFrame,
  kSendControl,
  kSpoilPacket,
  kSpoilReport,
  kSpoilStatement,
  kSpoilControl,
  kReplayControl,
  kAdvertise,
  kCallLossy,
  kAccuse,
  kTrace,
  kResetLink,
  kSpoilDatagram,  // as an outsider, without a key
  kSpoilDisk,      // of a correct router, which then restarts
  kSummarise,
  kMaxValue = kSummarise
};

class Puppet : public Stage {
 public:
  explicit Puppet(Bytes script) : script_(script.data(), script.size()) {}

  void play() {
    while (mesh_[kC].delivered == 0 || last_packet_.empty()) {
      require(mesh_.now() < start_ + 10s, "traffic flows through h before the script begins");
      mesh_.step();
    }
    for (int moves = 0; moves < kMostMoves && script_.remaining_bytes() > 0; ++moves) {
      make(script_.ConsumeEnum<Move>());
      mesh_.step();
    }
    mesh_.run(1s);
    for (const RouterId router : {kA, kB, kC}) check(mesh_[router]);
  }

  void on_poll(Insider& insider, Instant) override {
    if (const auto move = std::exchange(pending_, std::nullopt)) make(insider, *move);
  }

  bool on_transit(Insider& insider, const wire::Packet& packet) override {
    last_packet_.assign(packet.bytes.begin(), packet.bytes.end());
    if (!due(Move::kSpoilPacket)) return true;
    if (script_.ConsumeBool()) insider.send_frame(neighbor(), spoiled(packet.bytes));
    if (script_.ConsumeBool()) insider.note_loss(packet, pb::Statement::Reason(script_.ConsumeIntegralInRange(0, 2)));
    return script_.ConsumeBool();
  }

  bool on_report(Insider& insider, Bytes frame) override {
    return !due(Move::kSpoilReport) || !insider.send_frame(kA, spoiled(frame));
  }

  void on_statement(Insider&, Bytes, pb::Statement& statement) override {
    if (due(Move::kSpoilStatement)) statement = merged(statement);
  }

  bool on_control_in(Insider&, RouterId, pb::Control& control) override {
    heard_.push_back(control);
    if (control.has_trace()) statements_.push_back(control.trace().statement());
    for (const pb::Signed& statement : control.testimony().statements()) statements_.push_back(statement);
    return true;
  }

  bool on_control_out(Insider& insider, RouterId to, pb::Control& control) override {
    on_control_in(insider, to, control);
    if (due(Move::kSpoilControl)) control = merged(control);
    return true;
  }

 private:
  static constexpr int kMostMoves = 40;

  // As the penalty has it: three failures, or two that are not of one episode. One may be noticed late.
  bool has_b_kept_failing() const {
    return restarts_of_b_.size() >= 3 || (restarts_of_b_.size() == 2 && restarts_of_b_[1] - restarts_of_b_[0] >
                                                                            limits::kEpisodeGap - limits::kDeathKnown);
  }

  void check(const Mesh::Node& node) const {
    for (const pb::Event& event : node.exclusions) {
      const auto holds = [&](const char* router) { return std::ranges::count(event.routers(), router) > 0; };
      const bool is_for_restarts = event.verdict() == "unstable" && holds("b") && has_b_kept_failing();
      require(event.verdict() == "lossy" || holds("h") || is_for_restarts, "only h is blamed");
      node.router->evidence(event.id());
    }
    node.router->status(Router::Detail::kFull);
  }

  void make(Move move) {
    switch (move) {
      case Move::kWait:
        return mesh_.run(script_.ConsumeIntegralInRange(1, 30) * kPollPeriod);
      case Move::kSpoilPacket:
      case Move::kSpoilReport:
      case Move::kSpoilStatement:
      case Move::kSpoilControl:
        return armed_.push_back(move);
      case Move::kSpoilDatagram:
        return mesh_[kB].router->on_datagram(mesh_.now(), spoiled(mesh_.last_datagram()));
      case Move::kSpoilDisk:
        for (auto& [key, value] : mesh_[kB].disk) value = as_text(spoiled(as_bytes(value)));
        restarts_of_b_.push_back(mesh_.now());
        return mesh_.boot(kB);
      default:
        pending_ = move;
    }
  }

  void make(Insider& insider, Move move) {
    const RouterId to = neighbor();
    if (move == Move::kResetLink) return insider.reset_link(to);
    if (move == Move::kSendFrame) {
      insider.send_frame(to, spoiled(last_packet_));
    } else {
      insider.send_control(to,
                           as_bytes(move == Move::kSendControl ? text() : compose(insider, move).SerializeAsString()));
    }
  }

  pb::Control compose(Insider& insider, Move move) {
    pb::Control control;
    if (move == Move::kReplayControl) control = any_of(heard_);
    if (move == Move::kAdvertise) *control.mutable_advertisement() = advertisement();
    if (move == Move::kCallLossy) *control.mutable_record() = lossy(insider);
    if (move == Move::kAccuse) *control.mutable_record() = accusation(insider);
    if (move == Move::kTrace) *control.mutable_trace() = trace(insider, control.trace());
    if (move == Move::kSummarise) *control.mutable_exchange()->mutable_summary() = summary(insider);
    return merged(control);
  }

  pb::Signed summary(Insider& insider) {
    pb::Summary says;
    for (const RouterId router : {kHostile, kB, kC}) says.add_route(number(router)), says.add_generations(1);
    says.set_first(insider.mesh_time().time_since_epoch() / limits::kSummaryInterval -
                   script_.ConsumeIntegral<uint8_t>());
    says.set_intervals(script_.ConsumeIntegral<uint8_t>());
    return sign(says);
  }

  pb::Signed advertisement() {
    pb::Advertisement advertisement;
    advertisement.set_router(number(kHostile));
    advertisement.set_serial(1);
    advertisement.set_sequence(script_.ConsumeIntegral<uint64_t>());
    return sign(advertisement);
  }

  pb::Record lossy(Insider& insider) {
    pb::Declaration says;
    pb::Record record;
    says.add_segment(number(kHostile));
    for (int more = script_.ConsumeIntegralInRange(0, 3); more > 0; --more) {
      says.add_segment(script_.ConsumeBool() ? number(kAnyRouter) : script_.ConsumeIntegral<uint8_t>());
    }
    for (const uint32_t router : says.segment()) {
      const pb::Signed* certificate = insider.certificate_of(static_cast<RouterId>(router));
      if (certificate) *record.mutable_declared()->add_certificates() = *certificate;
    }
    says.set_generation(1);
    says.set_slot(script_.ConsumeIntegral<uint8_t>());
    says.set_state(static_cast<pb::Declaration::State>(script_.ConsumeIntegralInRange(0, 3)));
    says.set_epoch(epoch(insider));
    says.set_branch(script_.ConsumeIntegral<uint8_t>());
    says.set_version(script_.ConsumeIntegral<uint8_t>());
    *record.mutable_declared()->mutable_declaration() = sign(says);
    return record;
  }

  pb::Record accusation(Insider& insider) {
    pb::Record record;
    record.set_epoch(epoch(insider));
    for (int count = script_.ConsumeIntegralInRange(1, 3); count > 0; --count) {
      pb::Signed statement = any_of(statements_);
      if (script_.ConsumeBool()) statement = answer_to(insider, statement);
      const auto signer =
          static_cast<RouterId>(wire::peek<pb::Statement>(statement).value_or(pb::Statement()).signer());
      const pb::Signed* certificate = insider.certificate_of(signer);
      *record.mutable_accusation()->add_statements() = statement;
      if (certificate) *record.mutable_accusation()->add_certificates() = *certificate;
    }
    return record;
  }

  pb::Trace trace(Insider& insider, pb::Trace trace) {
    const bool missing = script_.ConsumeBool();
    const Buffer subject = spoiled(missing ? wire::RouteHeader::parse(last_packet_).value().bytes : last_packet_);
    pb::Statement statement = own_statement(insider);
    statement.set_question(missing ? pb::MISSING : pb::SURPLUS);
    statement.set_subject(std::string(as_text(crypto::sha256(subject))));
    statement.set_took(1);
    statement.set_passed(1);
    trace.set_question(statement.question());
    trace.set_subject(std::string(as_text(subject)));
    *trace.mutable_statement() = sign(statement);
    return trace;
  }

  pb::Signed answer_to(Insider& insider, const pb::Signed& earlier) {
    const auto question = wire::peek<pb::Statement>(earlier).value_or(pb::Statement());
    pb::Statement statement = own_statement(insider);
    statement.set_question(question.question());
    statement.set_subject(question.subject());
    statement.set_after(wire::digest_of(earlier));
    return sign(statement);
  }

  static pb::Statement own_statement(Insider& insider) {
    pb::Statement statement;
    statement.set_signer(number(kHostile));
    statement.set_generation(1);
    statement.set_boot(static_cast<uint64_t>(insider.boot()));
    statement.mutable_upstream()->set_router(number(kA));
    statement.mutable_upstream()->set_boot(static_cast<uint64_t>(insider.boot_of(kA)));
    statement.mutable_downstream()->set_router(number(kB));
    statement.mutable_downstream()->set_boot(static_cast<uint64_t>(insider.boot_of(kB)));
    return statement;
  }

  bool due(Move move) {
    const auto found = std::ranges::find(armed_, move);
    if (found == armed_.end()) return false;
    armed_.erase(found);
    return true;
  }

  Epoch epoch(Insider& insider) {
    return insider.mesh_time().time_since_epoch() / 1s + script_.ConsumeIntegral<int8_t>();
  }
  RouterId neighbor() { return script_.ConsumeBool() ? kA : kB; }
  std::string text() { return script_.ConsumeBytesAsString(script_.ConsumeIntegral<uint8_t>()); }

  // Overwrites a part, which may run past the end, and perhaps cuts off what follows.
  Buffer spoiled(Bytes original) {
    Buffer bytes(original.begin(), original.end());
    const size_t at = script_.ConsumeIntegralInRange<size_t>(0, bytes.size());
    const std::string patch = text();
    if (script_.ConsumeBool() || at + patch.size() > bytes.size()) bytes.resize(at + patch.size());
    std::ranges::copy(patch, bytes.begin() + at);
    return bytes;
  }

  template <typename Message>
  Message merged(Message message) {
    Message changed = message;
    return changed.MergeFromString(text()) ? changed : message;
  }

  template <typename Message>
  pb::Signed sign(const Message& message) {
    static const crypto::SecretKey key(seed_of(kHostile));
    return wire::sign(merged(message), key);
  }

  template <typename T>
  T any_of(const std::vector<T>& all) {
    return all.empty() ? T{} : all[all.size() - 1 - script_.ConsumeIntegral<uint8_t>() % all.size()];
  }

  FuzzedDataProvider script_;
  std::vector<Instant> restarts_of_b_;
  std::optional<Move> pending_;  // for the next poll
  std::vector<Move> armed_;      // for the next thing of their kind to pass
  Buffer last_packet_;
  std::vector<pb::Control> heard_;
  std::vector<pb::Signed> statements_;
  Mesh mesh_{*this};
  Instant start_ = mesh_.now();
};

}  // namespace
}  // namespace tallymesh::fuzzing

void tallymesh::fuzz(Bytes input) {
  const google::protobuf::LogSilencer quiet;
  fuzzing::Puppet(input).play();
}
