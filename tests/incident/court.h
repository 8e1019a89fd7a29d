// An operator that signs whatever a test asks for, the routers that it has certified, and one router's ledger.
#pragma once

#include "control/ledger/ledger.h"

namespace tallymesh::court {

struct Member {
  std::string name;
  uint32_t generation = 1;
  bool is_replaced = false;                     // by a later router of its name
  std::vector<wire::Certificate> certificates;  // of its present key, the latest last
};

class Operator {
 public:
  explicit Operator(size_t routers) {
    for (size_t id = 0; id < routers; ++id) add("r" + std::to_string(id));
  }

  void add(std::string name) {
    members.push_back({std::move(name)});
    certify(members.size() - 1);
  }

  void certify(size_t id) {
    pb::Certificate terms;
    terms.set_id(id);
    terms.set_name(members[id].name);
    terms.set_key(std::string(as_text(key_of(id).public_key())));
    terms.set_generation(members[id].generation);
    terms.set_serial(++serial_);
    terms.set_max_compromised(f);
    terms.set_max_adjacent(2);
    for (size_t other = 0; other < kMostMembers; ++other) {
      if (other == id) continue;
      pb::Certificate::Link& link = *terms.add_links();
      link.set_neighbor(other);
      link.set_cost(1);
    }
    if (const auto made = wire::Certificate::read(noted(wire::certify(terms, secret()))))
      members[id].certificates.push_back(*made);
  }

  pb::Record sign(const pb::Pardon& terms) {
    pb::Record record;
    *record.mutable_pardon() = pardons.emplace_back(noted(wire::sign(terms, secret())));
    return record;
  }

  void rotate() { retired_.push_back(secret().public_key()); }
  wire::OperatorKey key() const { return {secret().public_key(), retired_, signed_}; }
  crypto::SecretKey key_of(size_t id) const {
    return crypto::SecretKey({static_cast<uint8_t>(id), static_cast<uint8_t>(members[id].generation)});
  }

  // Two statements, or for a longer row two summaries, that contradict each other. It has no certificates yet.
  pb::Accusation contradiction(const std::vector<size_t>& row) const {
    return row.size() == 2 ? statements(row[0], row[1]) : summaries(row);
  }

  static constexpr size_t kMostMembers = 24;
  std::vector<Member> members;  // by id
  std::vector<pb::Signed> pardons;
  size_t f = 2;

 private:
  crypto::SecretKey secret() const { return crypto::SecretKey({255, static_cast<uint8_t>(retired_.size())}); }
  pb::Signed noted(pb::Signed envelope) {
    signed_.insert(wire::signature_id(envelope));
    return envelope;
  }

  pb::Accusation statements(size_t up, size_t down) const {
    pb::Accusation proof;
    const auto add_by = [&](size_t signer, pb::Statement says) {
      says.set_signer(signer);
      says.set_generation(members[signer].generation);
      *proof.add_statements() = wire::sign(says, key_of(signer));
    };
    pb::Statement passed;
    passed.mutable_downstream()->set_router(down);
    passed.set_took(1);
    passed.set_passed(1);
    add_by(up, passed);
    pb::Statement denied;
    denied.mutable_upstream()->set_router(up);
    denied.set_after(wire::digest_of(proof.statements(0)));
    add_by(down, denied);
    return proof;
  }

  pb::Accusation summaries(const std::vector<size_t>& row) const {
    pb::Accusation proof;
    pb::Summary says;
    for (const size_t router : row) {
      says.add_route(router);
      says.add_generations(members[router].generation);
    }
    *proof.add_summaries() = wire::sign(says, key_of(row.front()));
    std::ranges::reverse(*says.mutable_route());
    std::ranges::reverse(*says.mutable_generations());
    says.set_after(wire::digest_of(proof.summaries(0)));
    says.mutable_arrived()->add_packets(1);
    *proof.add_summaries() = wire::sign(says, key_of(row.back()));
    return proof;
  }

  uint32_t serial_ = 0;
  std::vector<crypto::PublicKey> retired_;
  wire::SignatureIds signed_;
};

// One start of router 0, with the operator's latest files.
class Boot final : verdict::Ledger::Listener {
 public:
  using Disk = std::map<std::string, std::string>;

  Boot(const Operator& mesh, const Clock& clock, const Disk& stored)
      : mesh_(mesh),
        self_{mesh.key(), mesh.key_of(0), mesh.members[0].certificates.back()},
        disk(stored),
        ledger(self_, clock, counters_, *this),
        damaged(ledger.load(stored)) {
    follow_f();
  }

  void keep(const pb::Record& record) {
    ledger.submit(record, RouterId{0});
    flush();
  }
  void follow_f() {
    if (ledger.f() != mesh_.f) ledger.set_f(mesh_.f);
    flush();
  }
  void flush() {
    while (!ledger.is_stored(ledger.last_ticket())) ledger.on_stored(ledger.last_ticket());
  }

 private:
  void store(uint64_t /*ticket*/, const std::string& key, const std::string& value) override {
    value.empty() ? void(disk.erase(key)) : void(disk[key] = value);
  }
  void on_durable(const verdict::Record& /*record*/, RouterId /*from*/,
                  const verdict::ExcludedSet& /*before*/) override {}
  void on_sealed(Epoch /*epoch*/, const std::string& /*digest*/) override {}
  void on_too_many_faulty() override {}
  const wire::Certificate* certificate_of(RouterId router) const override {
    const bool is_known = number(router) < mesh_.members.size() && !mesh_.members[number(router)].is_replaced;
    return is_known ? &mesh_.members[number(router)].certificates.back() : nullptr;
  }

  const Operator& mesh_;
  wire::Self self_;
  Counters counters_;

 public:
  Disk disk;
  verdict::Ledger ledger;
  size_t damaged;
};

}  // namespace tallymesh::court
