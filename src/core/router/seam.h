// Fits a Stage into a router.
#pragma once

#include "router/parts.h"

namespace tallymesh {

class Router::Parts::Seam final : Insider {
 public:
  Seam(Parts& parts, Stage& stage) : parts_(parts), stage_(stage) {
    parts.worker.forwarder.set_hooks({std::bind_front(&Seam::on_transit, this),
                                      [this](Bytes frame) { return stage_.on_report(*this, frame); },
                                      [this](const Route& route) -> const Route& { return stage_.on_route(route); }});
    parts.auditor.tracer.set_edit(
        [this](Bytes subject, pb::Statement& says) { stage_.on_statement(*this, subject, says); });
    parts.auditor.exchange.set_edit([this](pb::Summary& says) { stage_.on_summary(*this, says); });
    parts.flooding.set_edit([this](pb::Advertisement& says) { stage_.on_advertisement(says); });
    parts.links.set_filter(
        [this](RouterId to, pb::Control& message) { return stage_.on_control_out(*this, to, message); });
    parts.worker.links.set_footer_edit([this](RouterId to, wire::Footer& footer) { stage_.on_footer(to, footer); });
  }

  bool on_control_in(RouterId from, pb::Control& message) { return stage_.on_control_in(*this, from, message); }

  // Before each batch of input.
  void arm() { parts_.worker.forwarder.hook_transit(stage_.is_armed()); }

  void poll() {
    if (sweeps_.due(parts_.clock.now())) onward_metadata_[1] = std::exchange(onward_metadata_[0], {});
    stage_.on_poll(*this, parts_.clock.now());
    for (const RouterId neighbor : std::exchange(resets_, {})) {
      if (link::Neighbor* link = parts_.links.find(neighbor)) link->close("it was reset");
    }
  }

 private:
  bool on_transit(const wire::Packet& packet, wire::FrameMetadata metadata) {
    metadata.add_date(0);
    if (!metadata.are_plain()) onward_metadata_[0][std::string(as_text(packet.header.bytes))] = metadata;
    return stage_.on_transit(*this, packet);
  }
  // A packet that the stage sends on keeps the others' dates, or those alone would give the stage away.
  wire::FrameMetadata metadata_of(const wire::Packet& packet) const {
    for (const auto& known : onward_metadata_) {
      if (const auto found = known.find(as_text(packet.header.bytes)); found != known.end()) return found->second;
    }
    return {};
  }

  bool send_frame(RouterId neighbor, Bytes frame) override {
    link::Link* link = parts_.worker.links.find(neighbor);
    const auto packet = wire::Packet::parse(frame);
    const link::Origin origin =
        packet ? link::Origin::of(packet->header, 0, metadata_of(*packet)) : link::Origin{parts_.self.id()};
    return link && !link->send_frame(origin, frame, packet ? packet->payload.size() : 0);
  }
  bool send_unshaped(RouterId neighbor, Bytes frames) override {
    link::Link* link = parts_.worker.links.find(neighbor);
    return link && link->session() && link->session()->send_unshaped(frames);
  }
  bool send_control(RouterId neighbor, Bytes message) override {
    link::Neighbor* link = parts_.links.find(neighbor);
    return link && link->send_message(message);
  }
  void note_loss(const wire::Packet& packet, pb::Statement::Reason reason) override {
    parts_.worker.forwarder.note_loss(packet, metadata_of(packet), static_cast<count::PacketLog::Fate>(reason));
  }
  void declare_congested() override { parts_.auditor.admissions.admit(); }
  // At the next poll, as the session may be in the middle of a datagram now.
  void reset_link(RouterId neighbor) override { resets_.push_back(neighbor); }

  bool queue_is_full(RouterId neighbor) const override {
    const link::Link* link = parts_.worker.links.find(neighbor);
    return link && link->session() && link->session()->is_full();
  }
  std::vector<RouterId> neighbors_up() const override {
    std::vector<RouterId> neighbors;
    for (const auto& link : parts_.worker.links.all()) {
      if (link->state() == link::State::kUp) neighbors.push_back(link->neighbor());
    }
    return neighbors;
  }
  BootId boot() const override { return parts_.self.boot; }
  BootId boot_of(RouterId neighbor) const override {
    const link::Link* link = parts_.worker.links.find(neighbor);
    return link ? link->peer_boot() : BootId{};
  }
  BootId advertised_boot(RouterId router) const override { return parts_.topology.node(router).boot; }
  const Features* features() const override { return &parts_.features; }
  MeshTime mesh_time() const override { return parts_.clock.mesh(); }
  MeshTime packet_time() const override { return parts_.clock.packet_time(); }
  const pb::Signed* certificate_of(RouterId router) const override {
    const wire::Certificate* certificate = parts_.topology.certificate(router);
    return certificate ? &certificate->envelope : nullptr;
  }

  Parts& parts_;
  Stage& stage_;
  std::vector<RouterId> resets_;
  std::array<std::map<std::string, wire::FrameMetadata, std::less<>>, 2>
      onward_metadata_;  // by route header: the newer, and the older
  Ticker sweeps_{limits::kOldestPacket};
};

}  // namespace tallymesh
