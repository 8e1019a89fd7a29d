// The lab's own sockets, which carry nothing between routers.
#pragma once

#include <google/protobuf/message.h>

#include <optional>

#include "operator/endpoint.h"
#include "operator/files.h"

namespace tallymesh::lab {

// Never blocks, and drops what it cannot send.
class UdpPort {
 public:
  explicit UdpPort(const Endpoint& local);

  void send(const Endpoint& to, Bytes datagram) const;
  // Valid until the next call. Empty if nothing waits.
  Bytes receive();
  int descriptor() const { return socket_.get(); }

 private:
  Descriptor socket_;
  Buffer buffer_;
};

// Whole messages, in order, between two processes of one host.
class Line {
 public:
  enum class Heard { kMessage, kNothing, kClosed };

  explicit Line(Descriptor socket) : socket_(std::move(socket)) {}
  static std::pair<Line, Line> pair();
  // Empty if nobody listens there.
  static std::optional<Line> dial(const std::filesystem::path& path);

  // Never blocks. False if the other end is gone or not reading.
  bool send(const google::protobuf::Message& message) const;
  Heard receive(google::protobuf::Message& message, Duration patience = {}) const;
  int descriptor() const { return socket_.get(); }

 private:
  Descriptor socket_;
};

// Takes calls from its owner only.
class Listener {
 public:
  explicit Listener(std::filesystem::path path);
  ~Listener();

  std::optional<Line> accept() const;

 private:
  std::filesystem::path path_;
  Descriptor socket_;
};

// Returns when one of them can be read, or after `patience`. Negative descriptors are ignored.
void wait_for_input(std::initializer_list<int> descriptors, Duration patience);

}  // namespace tallymesh::lab
