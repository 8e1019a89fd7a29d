// The source ports of link probes, which all links share. They only send, and hear the ICMP that boxes answer with.
// None needs a privilege.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "control/probe/channel.h"
#include "operator/endpoint.h"
#include "operator/files.h"

namespace tallymesh {

class ProbeSockets {
 public:
  struct TimeExceeded {
    size_t port;
    Endpoint to;  // where the datagram was going
    wire::Address from;
    Buffer quoted;
  };

  // They have the address that the router listens on.
  void follow(const wire::Address& listen);
  // If `source` is unspecified, the kernel chooses. False if the datagram has not left.
  bool send(const wire::Address& source, const Endpoint& to, const probe::Envelope& envelope, Bytes datagram);
  // 0 if it has no socket.
  uint16_t number_of_port(const Endpoint& to, size_t port);
  // Since the last call.
  std::vector<TimeExceeded> take_answers();

 private:
  int socket_for(bool is_ipv4, size_t port);
  // False if there were none.
  bool read_errors(int socket, size_t port);

  wire::Address listen_{};
  std::map<std::pair<bool, size_t>, Descriptor> sockets_;  // by whether it is IPv4, and port
  Descriptor errors_;                                      // an epoll of them all
  std::vector<TimeExceeded> answers_;
};

}  // namespace tallymesh
