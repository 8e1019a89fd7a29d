// An egress knows which router sent it a packet, and certificates say whose the packet's source is. If the two differ,
// the ingress could have this router's customers answer a third. But a customer may have two ways into the mesh, so the
// operator certifies those too. See journal/bugs/fixed/forged-sources.md.
#pragma once

#include <set>

#include "boundary/questions.h"
#include "control/routing/egress_lookup.h"

namespace tallymesh::forward {

class SourceCheck {
 public:
  using Alarm = std::function<void(const std::string&)>;
  static constexpr size_t kMostAlarms = 16;  // about one certificate, since its router can send from any address

  SourceCheck(const wire::Certificate& own, const routing::Topology& topology, EgressLookup& egresses)
      : own_(own), topology_(topology), egresses_(egresses) {}

  void set_alarm(Alarm alarm) { alarm_ = std::move(alarm); }
  // Unless it does, no source is kForged.
  bool drops() const { return own_.source_check == pb::Certificate::DROP; }
  Source judge(Bytes packet, RouterId ingress);

 private:
  struct Named {
    uint32_t serial = 0;  // of the ingress's certificate
    std::set<RouterId> owners;
  };

  void raise_alarm(const wire::Address& source, RouterId ingress, RouterId owner);

  const wire::Certificate& own_;
  const routing::Topology& topology_;
  EgressLookup& egresses_;
  Alarm alarm_ = [](const std::string&) {};
  std::map<RouterId, Named> named_;  // by ingress
};

}  // namespace tallymesh::forward
