// A ledger with a disk, and records to put into it.
#pragma once

#include "control/ledger/ledger.h"
#include "router/config.h"

namespace tallymesh::verdict {

inline constexpr Epoch kNow = 1'800'000'000;
// From when all routers usually have an epoch's records, until its seal.
inline constexpr int kRestOfWait = limits::kSealWait - limits::kDelta;
inline const crypto::SecretKey kOperator({99});

inline crypto::SecretKey key_of(uint8_t router) { return crypto::SecretKey({router, 1}); }

// Routers a to z, all linked to each other but for y and z; f = 2 and k = 2.
inline constexpr uint8_t kRouters = 26;

inline pb::Signed certificate_of(uint8_t router, uint32_t generation = 1) {
  pb::Certificate certificate;
  certificate.set_id(router);
  certificate.set_name(std::string(1, 'a' + router % kRouters));
  certificate.set_key(std::string(as_text(key_of(router).public_key())));
  certificate.set_generation(generation);
  certificate.set_max_compromised(2);
  certificate.set_max_adjacent(2);
  for (uint8_t other = 0; other < kRouters; ++other) {
    if (other == router || other + router == 49) continue;
    pb::Certificate::Link& link = *certificate.add_links();
    link.set_neighbor(other);
    link.set_name(std::string(1, 'a' + other));
    link.set_cost(1);
  }
  return wire::certify(certificate, kOperator);
}

inline pb::Record accusation(uint8_t up, uint8_t down, Epoch epoch = kNow + 4) {
  pb::Statement passed;
  passed.set_signer(up);
  passed.set_generation(1);
  passed.mutable_downstream()->set_router(down);
  passed.set_took(1);
  passed.set_passed(1);
  pb::Record record;
  record.set_epoch(epoch);
  pb::Accusation& proof = *record.mutable_accusation();
  *proof.add_statements() = wire::sign(passed, key_of(up));
  pb::Statement denied;
  denied.set_signer(down);
  denied.set_generation(1);
  denied.mutable_upstream()->set_router(up);
  denied.set_after(wire::digest_of(proof.statements(0)));
  *proof.add_statements() = wire::sign(denied, key_of(down));
  for (const uint8_t signer : {up, down}) *proof.add_certificates() = certificate_of(signer);
  return record;
}

// The last router signs that a packet arrived, which the first did not send.
inline pb::Record segment_accusation(const std::vector<uint8_t>& segment, Epoch epoch = kNow + 4,
                                     std::array<bool, 2> blind = {}) {
  pb::Record record;
  record.set_epoch(epoch);
  pb::Accusation& proof = *record.mutable_accusation();
  pb::Summary says;
  for (const uint8_t router : segment) {
    says.add_route(router);
    says.add_generations(1);
    *proof.add_certificates() = certificate_of(router);
  }
  says.set_blind(blind[0]);
  *proof.add_summaries() = wire::sign(says, key_of(segment.front()));
  says.set_blind(blind[1]);
  std::ranges::reverse(*says.mutable_route());
  says.set_after(wire::digest_of(proof.summaries(0)));
  says.mutable_arrived()->add_packets(1);
  *proof.add_summaries() = wire::sign(says, key_of(segment.back()));
  return record;
}

inline Route route(const std::vector<uint8_t>& routers) {
  Route made;
  for (const uint8_t router : routers) made.push_back(RouterId{router});
  return made;
}

inline pb::Record declaration(const std::vector<uint8_t>& segment, Epoch epoch = kNow + 4, uint32_t slot = 0,
                              pb::Declaration::State state = pb::Declaration::LOSSY) {
  pb::Declaration says;
  pb::Record record;
  for (const uint8_t router : segment) {
    says.add_segment(router);
    *record.mutable_declared()->add_certificates() = certificate_of(router);
  }
  says.set_generation(1);
  says.set_slot(slot);
  says.set_epoch(epoch);
  if (segment.size() > 1) says.set_state(state);
  *record.mutable_declared()->mutable_declaration() = wire::sign(says, key_of(segment[0]));
  return record;
}

inline pb::Record complaint(uint8_t author, uint8_t of, uint32_t slot = kFirstComplaintSlot) {
  pb::Declaration says;
  says.add_segment(author);
  says.set_generation(1);
  says.set_slot(slot);
  says.set_epoch(kNow + 1);
  says.add_complains_of(of);
  pb::Record record;
  *record.mutable_declared()->add_certificates() = certificate_of(author);
  *record.mutable_declared()->mutable_declaration() = wire::sign(says, key_of(author));
  return record;
}

inline pb::Record pardon(uint8_t router, const std::map<uint32_t, uint32_t>& upheld = {}, Epoch epoch = kNow + 4) {
  pb::Pardon says;
  says.mutable_upheld()->insert(upheld.begin(), upheld.end());
  says.set_router(router);
  says.set_generation(2);
  says.set_epoch(epoch);
  pb::Record record;
  *record.mutable_pardon() = wire::sign(says, kOperator);
  return record;
}

class Keeper final : Ledger::Listener {
 public:
  void keep(const pb::Record& record) {
    ledger.submit(record, RouterId{0});
    flush();
  }
  void flush() {
    while (!ledger.is_stored(ledger.last_ticket())) ledger.on_stored(ledger.last_ticket());
  }
  void run(int seconds) {
    for (; seconds > 0; --seconds) {
      clock_.advance(clock_.now() + 1s);
      ledger.poll();
    }
  }
  void step_clock(Duration by) {
    clock_.adjust(by);
    ledger.spent().on_return(clock_.epoch());
    ledger.epochs().resume(clock_.epoch());
  }
  // A start with this disk. Its boot gives the tag of the branches that it begins.
  void boot(uint32_t tag, const std::map<std::string, std::string>& stored = {}, bool is_whole = false) {
    self_.boot = BootId{uint64_t{tag} << 32};
    disk = stored;
    ledger.load(stored, is_whole);
    flush();
  }
  void hear_from(const Keeper& other) {
    for (const auto& [key, record] : other.ledger.records()) keep(record.message);
  }
  void set_wall_clock(Duration later) { clock_ = Clock(clock_.now(), clock_.mesh() + later); }
  // Starts from this disk, on the host on which `before` ran and left its mark.
  void restart_after(const Keeper& before, const std::map<std::string, std::string>& stored) {
    mark_ = before.mark_ && Boot::is_mark_valid(*before.mark_, wall_clock_offset()) ? before.mark_ : std::nullopt;
    ledger.load(stored, mark_.has_value());
  }
  Duration uptime() const { return clock_.now() - Instant(1h); }
  void wait(Duration time) { clock_.advance(clock_.now() + time); }
  std::vector<std::string> ids() const {
    std::vector<std::string> ids;
    for (const auto& [id, exclusion] : ledger.excluded().all()) ids.push_back(id);
    return ids;
  }

 private:
  void store(uint64_t, const std::string& key, const std::string& value) override {
    value.empty() ? void(disk.erase(key)) : void(disk[key] = value);
  }
  void on_durable(const Record& record, RouterId, const ExcludedSet&) override { announced.push_back(record.id()); }
  void on_sealed(Epoch epoch, const std::string& digest) override { sealed[epoch] = digest, on_history(); }
  void on_sealed_without(Epoch epoch, const std::string& digest, const Sources&) override { rest[epoch] = digest; }
  void on_superseded(Epoch first, Epoch last, const std::set<std::string>&) override { superseded[first] = last; }
  void on_history() override { mark_ = wall_clock_offset(); }
  Duration wall_clock_offset() const {
    return clock_.mesh().time_since_epoch() - clock_.adjusted() - clock_.now().uptime();
  }
  void on_pardoned(RouterId) override { ++pardons; }
  bool is_level() const override { return !is_behind; }
  void on_too_many_faulty() override { ++alarms; }
  void on_finding_too_large(const Route&, size_t) override { ++alarms; }
  const wire::Certificate* certificate_of(RouterId router) const override {
    static std::map<RouterId, wire::Certificate> known;
    if (number(router) >= kRouters) return nullptr;
    if (!known.contains(router))
      known[router] = wire::Certificate::read(verdict::certificate_of(number(router))).value();
    return &known[router];
  }

  wire::Self self_{kOperator.public_key(), key_of(0), wire::Certificate::read(verdict::certificate_of(0)).value()};
  Clock clock_{Instant(1h), MeshTime(kNow * 1s + 500ms)};
  Counters counters_;
  std::optional<Duration> mark_;

 public:
  Ledger ledger{self_, clock_, counters_, *this};
  std::map<std::string, std::string> disk;
  std::vector<std::string> announced;  // what a router would now tell its neighbours
  std::map<Epoch, std::string> sealed;
  std::map<Epoch, std::string> rest;  // of the epochs that it has skipped
  std::map<Epoch, Epoch> superseded;
  int alarms = 0;
  int pardons = 0;
  bool is_behind = false;
};

}  // namespace tallymesh::verdict
