// What the control plane tells a worker to do. A command's views last only for the call.
#pragma once

#include "base/types.h"
#include "crypto/noise.h"
#include "wire/features.h"

namespace tallymesh::link {

// One unbroken log. The key belongs to it, as the thief of an old key can copy the boot id from a greeting.
struct Incarnation {
  BootId boot{};
  uint32_t generation = 0;

  bool operator==(const Incarnation&) const = default;
};

struct SessionKeys {
  crypto::NoiseKK::Keys keys;
  Incarnation peer;
  bool is_renewal = false;     // of the session that both ends have; else they open a new one
  bool peer_has_them = false;  // if not, it gets them with our answer, which may be lost
  size_t peer_accepts = 0;     // the largest datagram
  wire::FeatureSet peer_features = 0;
};

}  // namespace tallymesh::link

namespace tallymesh::boundary {

// Control numbers its sessions, and uses no number twice.
enum class SessionId : uint64_t {};

// Ends the link's session, if it has one, and begins another.
struct OpenSession {
  SessionId session;
  link::SessionKeys keys;
};

struct RenewKeys {
  SessionId session;
  link::SessionKeys keys;
};

// A control message. It is dropped if its session has ended, since a summary is evidence only in the session for which
// it was checked: see model/boundary.pml.
struct Send {
  enum class By : uint8_t { kStream, kSummaries, kTraces };

  SessionId session;
  By by;
  Bytes message;
  const Route& subqueue;  // unless it goes by the stream: see link/control_queue.h
};

}  // namespace tallymesh::boundary
