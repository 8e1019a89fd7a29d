// A seam for the lab: code that sits inside a router, sees what passes and may take it over. tallyd installs none.
#pragma once

#include "wire/datagram.h"
#include "wire/messages.pb.h"
#include "wire/packet.h"

namespace tallymesh {

class Features;

// What a stage can make its router do, beyond signing with the router's key.
class Insider {
 public:
  // Queues any frame for any neighbour, with no entry in the packet log. False if the link is down or full.
  virtual bool send_frame(RouterId neighbor, Bytes frame) = 0;
  // Sends one datagram of frames at once, past the queue. False if the link is down or its window is full.
  virtual bool send_unshaped(RouterId neighbor, Bytes frames) = 0;
  // Puts any bytes on the control stream, as one message. False if the link is down or its stream is backed up.
  virtual bool send_control(RouterId neighbor, Bytes message) = 0;
  // Enters a packet that was taken over as an honest loss would be entered: in statements and on reports.
  virtual void note_loss(const wire::Packet& packet, pb::Statement::Reason reason) = 0;
  // Ends the link's session, as a stall would.
  virtual void reset_link(RouterId neighbor) = 0;
  // Declares this router congested, whatever its queues have dropped.
  virtual void declare_congested() = 0;

  virtual bool queue_is_full(RouterId neighbor) const = 0;
  virtual std::vector<RouterId> neighbors_up() const = 0;
  virtual BootId boot() const = 0;
  virtual BootId boot_of(RouterId neighbor) const = 0;
  virtual BootId advertised_boot(RouterId router) const = 0;
  virtual MeshTime mesh_time() const = 0;
  virtual MeshTime packet_time() const { return mesh_time(); }
  virtual const Features* features() const { return nullptr; }
  // Null if the router is unknown.
  virtual const pb::Signed* certificate_of(RouterId router) const = 0;

 protected:
  ~Insider() = default;
};

// Each hook that returns a bool lets the thing go on its way with true.
class Stage {
 public:
  virtual ~Stage() = default;

  // If not, it is shown no transit packet, and those cost what they do in a router without a stage.
  virtual bool is_armed() const { return true; }
  // A transit packet, already logged as taken. Unless a loss is noted, statements will say that it was passed on.
  virtual bool on_transit(Insider&, const wire::Packet&) { return true; }
  // The route that this router is about to stamp on a packet.
  virtual const Route& on_route(const Route& chosen) { return chosen; }
  // A report, this router's or another's, on its way back to the ingress.
  virtual bool on_report(Insider&, Bytes /*frame*/) { return true; }
  // This router's statement, before it is signed.
  virtual void on_statement(Insider&, Bytes /*subject*/, pb::Statement&) {}
  // This router's summary, before it is signed.
  virtual void on_summary(Insider&, pb::Summary&) {}
  // And its advertisement.
  virtual void on_advertisement(pb::Advertisement&) {}
  virtual bool on_control_in(Insider&, RouterId /*from*/, pb::Control&) { return true; }
  virtual bool on_control_out(Insider&, RouterId /*to*/, pb::Control&) { return true; }
  // What a datagram will say of this router's clock and load.
  virtual void on_footer(RouterId /*to*/, wire::Footer&) {}
  virtual void on_poll(Insider&, Instant) {}
};

}  // namespace tallymesh
