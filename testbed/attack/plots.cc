#include "attack/plots.h"

#include <algorithm>

#include "attack/declarations.h"
#include "attack/flood.h"
#include "attack/forgery.h"
#include "attack/frame.h"
#include "attack/greed.h"
#include "attack/hog.h"
#include "attack/lifetime.h"
#include "attack/link_state.h"
#include "attack/outages.h"
#include "attack/provoke.h"
#include "attack/queues.h"
#include "attack/segment_tables.h"
#include "attack/shuffle.h"
#include "wire/report.h"

namespace tallymesh::attack {
namespace {

// Tells the router that asked a trace one thing, and the router that it asks next another, so that neither finds a
// contradiction. Also signs two advertisements, and two verdicts, under one number.
class Equivocate final : public Tactic {
 public:
  bool on_control_out(Scene& scene, RouterId to, pb::Control& message) override {
    if (message.has_trace() && !scene.gang.has(to) && scene.hop_of(as_bytes(message.trace().subject()))) {
      retract(scene, *message.mutable_trace()->mutable_statement());
    }
    return true;
  }

  void on_poll(Scene& scene) override {
    const auto neighbors = scene.correct_neighbors();
    if (neighbors.empty() || !round_.due(scene.now)) return;
    pb::Advertisement advertisement = all_links_up(scene);
    version_ = std::min(version_ + 2, kLastCleanVersion);
    for (size_t index = 0; index < neighbors.size(); ++index) {
      advertisement.set_drained(index + 1 == neighbors.size());
      scene.send(neighbors[index], as_control(scene.gang.sign(advertisement)));
      scene.send(neighbors[index], link_verdict(scene, neighbors[0], version_, proper_epoch(scene) + index));
    }
  }

 private:
  static void retract(Scene& scene, pb::Signed& envelope) {
    auto statement = wire::peek<pb::Statement>(envelope);
    if (!statement) return;
    if (statement->question() == pb::MISSING) {
      statement->set_unsure(statement->unsure() + statement->passed());
    } else {
      statement->clear_took();
      statement->clear_unsure();
      statement->clear_notes();
    }
    statement->clear_passed();
    envelope = scene.gang.sign(*statement);
  }

  Ticker round_{5s};
  uint32_t version_ = 0;
};

// Tries to split an epoch, or to have all of them skipped. Once a second it calls a link lossy or clean, and tells one
// neighbour, a moment before the verdict's epoch begins or is sealed: some routers will have it in time, and some will
// not. Links to accomplices come first, as their far ends will not complain. Others' accusations, whose epoch no one
// signs, are handed on with an earlier one.
class Late final : public Tactic {
 public:
  bool on_control_in(Scene&, RouterId, const pb::Control& message) override {
    if (message.record().has_accusation()) accusation_ = message;
    return true;
  }

  void on_poll(Scene& scene) override {
    if (scene.router.mesh_time().time_since_epoch() % 1s < 1s - kMoment || !round_.due(scene.now)) return;
    const auto neighbors = scene.correct_neighbors();
    if (neighbors.empty()) return;
    const Epoch epoch = scene.epoch() + 1 - (scene.dice.chance(0.5) ? limits::kDelta : 0);
    auto links = scene.router.neighbors_up();
    std::stable_partition(links.begin(), links.end(), [&](RouterId link) { return scene.gang.has(link); });
    const auto unspent =
        std::ranges::find_if(links, [&](RouterId link) { return versions_[link] < kLastCleanVersion; });
    if (unspent != links.end()) {
      scene.send(scene.dice.pick(neighbors), link_verdict(scene, *unspent, ++versions_[*unspent], epoch));
    }
    if (!accusation_) return;
    accusation_->mutable_record()->set_epoch(std::min(accusation_->record().epoch(), epoch) - 1);
    scene.send(scene.dice.pick(neighbors), *accusation_);
  }

 private:
  static constexpr Duration kMoment = 40ms;

  Ticker round_{500ms};
  std::map<RouterId, uint32_t> versions_;
  std::optional<pb::Control> accusation_;
};

// Keeps a random sample of all that crosses its links, and sends it again: the way that it went, or to anyone.
class Replay final : public Tactic {
 public:
  bool on_report(Scene& scene, Bytes frame) override {
    const auto route = wire::Report::route_of(frame);
    const auto hop = route ? Hop::of(scene.gang.self(), *route) : std::nullopt;
    if (hop) keep(scene, reports_, {hop->upstream, std::string(as_text(frame))});
    return true;
  }
  bool on_control_in(Scene& scene, RouterId from, const pb::Control& message) override {
    keep(scene, messages_, {from, message.SerializeAsString()});
    return true;
  }
  bool on_control_out(Scene& scene, RouterId to, pb::Control& message) override {
    return on_control_in(scene, to, message);
  }

  void on_poll(Scene& scene) override {
    if (!round_.due(scene.now)) return;
    if (!reports_.empty()) {
      const Kept& report = scene.dice.pick(reports_);
      scene.router.send_frame(report.neighbor, as_bytes(report.bytes));
    }
    const auto neighbors = scene.router.neighbors_up();
    if (messages_.empty() || neighbors.empty()) return;
    const Kept& message = scene.dice.pick(messages_);
    scene.router.send_control(scene.dice.chance(0.5) ? message.neighbor : scene.dice.pick(neighbors),
                              as_bytes(message.bytes));
  }

 private:
  struct Kept {
    RouterId neighbor;
    std::string bytes;
  };
  static constexpr size_t kSample = 256;

  static void keep(Scene& scene, std::vector<Kept>& sample, Kept kept) {
    if (sample.size() < kSample) return sample.push_back(std::move(kept));
    sample[kSample / 2 + scene.dice.below(kSample / 2)] = std::move(kept);  // the oldest are the most out of date
  }

  std::vector<Kept> reports_;
  std::vector<Kept> messages_;
  Ticker round_{20ms};
};

// Never admits that a link is down or lossy, and offers a certificate of its own making: a link of cost 1 to every
// router within two hops.
class Attract final : public Tactic {
 public:
  void on_poll(Scene& scene) override {
    if (!round_.due(scene.now)) return;
    pb::Advertisement advertisement = all_links_up(scene);
    scene.broadcast(as_control(scene.gang.sign(advertisement)));

    const pb::Certificate certificate = tempting_certificate(scene);
    pb::Control offer;
    *offer.mutable_certificate() = scene.gang.sign(certificate);
    scene.broadcast(offer);
    *offer.mutable_certificate()->mutable_signature() = scene.gang.me().envelope.signature();
    scene.broadcast(offer);
    advertisement.set_serial(certificate.serial());
    advertisement.mutable_up()->assign((certificate.links_size() + 7) / 8, '\xff');
    scene.broadcast(as_control(scene.gang.sign(advertisement)));
  }

  bool on_control_in(Scene& scene, RouterId, const pb::Control& message) override {
    const auto says = wire::peek<pb::Declaration>(message.record().declared().declaration());
    if (says && says->segment_size() > 1 && says->segment(1) == number(scene.gang.self())) {
      scene.broadcast(
          link_verdict(scene, static_cast<RouterId>(says->segment(0)), kLastCleanVersion, proper_epoch(scene)));
    }
    return true;
  }

 private:
  static pb::Certificate tempting_certificate(Scene& scene) {
    pb::Certificate certificate = scene.gang.me().certificate;
    certificate.set_serial(certificate.serial() + 1);
    for (const RouterId neighbor : scene.router.neighbors_up()) {
      certificate.mutable_links()->MergeFrom(scene.certificate_of(neighbor).value_or(pb::Certificate()).links());
    }
    for (auto& link : *certificate.mutable_links()) link.set_cost(1);
    return certificate;
  }

  Ticker round_{2s};
};

// As an ingress it keeps to its first routes and asks nothing. As an egress it reports that everything came.
class Mute final : public Tactic {
 public:
  const Route& on_route(const Route& chosen) override {
    return first_routes_.try_emplace(chosen.back(), chosen).first->second;
  }

  bool on_report(Scene& scene, Bytes frame) override {
    const auto report = wire::Report::parse(frame);
    if (!report || report->route.egress() != scene.gang.self() || report->anomalies.empty()) return true;
    const Route route = report->route.copy();
    if (const auto key = scene.key_shared_with(route.front())) {
      scene.router.send_frame(route[route.size() - 2],
                              wire::Report::write(route, report->run, report->first, report->count, {}, *key));
    }
    return false;
  }

  bool on_control_out(Scene& scene, RouterId, pb::Control& message) override {
    const auto opening = message.has_trace() ? wire::peek<pb::Statement>(message.trace().opening()) : std::nullopt;
    return !opening || opening->signer() != number(scene.gang.self());
  }

 private:
  std::map<RouterId, Route> first_routes_;  // by egress
};

class Block final : public Tactic {
 public:
  bool on_control_out(Scene& scene, RouterId, pb::Control& message) override {
    if (!message.has_advertisement()) return !message.has_record();
    const auto advertisement = wire::peek<pb::Advertisement>(message.advertisement());
    return advertisement && scene.gang.has(advertisement->router());
  }
};

}  // namespace

std::unique_ptr<Tactic> make_plot(Also kind, const Attack& attack) {
  switch (kind) {
    case Also::kFrame:
      return std::make_unique<Frame>(attack);
    case Also::kEquivocate:
      return std::make_unique<Equivocate>();
    case Also::kLate:
      return std::make_unique<Late>();
    case Also::kReplay:
      return std::make_unique<Replay>();
    case Also::kFlood:
      return std::make_unique<Flood>();
    case Also::kAttract:
      return std::make_unique<Attract>();
    case Also::kHog:
      return std::make_unique<Hog>();
    case Also::kProvoke:
      return std::make_unique<Provoke>(attack);
    case Also::kInterrogate:
      return std::make_unique<Interrogate>(attack);
    case Also::kShuffle:
      return std::make_unique<Shuffle>(attack);
    case Also::kMute:
      return std::make_unique<Mute>();
    case Also::kGreed:
      return std::make_unique<Greed>(attack);
    case Also::kHoard:
      return std::make_unique<Hoard>(attack);
    case Also::kErase:
      return std::make_unique<Erase>(attack);
    case Also::kStutter:
      return std::make_unique<Stutter>(attack);
    case Also::kCrowd:
      return std::make_unique<Crowd>(attack);
    case Also::kWander:
      return std::make_unique<Wander>(attack);
    case Also::kForestall:
      return std::make_unique<Forestall>(attack);
    case Also::kVisit:
      return std::make_unique<Visit>(attack);
    case Also::kChatter:
      return std::make_unique<Chatter>(attack);
    case Also::kImpostor:
      return std::make_unique<Impostor>(attack);
    case Also::kStale:
      return std::make_unique<Stale>(attack);
    case Also::kEdge:
      return std::make_unique<Edge>(attack);
    case Also::kBlink:
      return std::make_unique<Blink>(attack);
    case Also::kBlock:
      break;
  }
  return std::make_unique<Block>();
}

}  // namespace tallymesh::attack
