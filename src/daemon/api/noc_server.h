// The listener that operator/noc_client.h speaks to. TLS and JSON run on a thread of its own. The router's loop sees
// only the questions of admitted clients, one at a time, and spends a tenth of its time on them at most.
#pragma once

#include <asio/io_context.hpp>
#include <map>

#include "crypto/keys.h"
#include "operator/endpoint.h"
#include "operator/json.h"
#include "wire/messages.pb.h"

namespace tallymesh {

class NocServer {
 public:
  // The handler runs on the loop, and replies there, now or later, or throws a refusal. An Answer is called on the
  // server's thread, and must wait for nothing: the loop waits for that thread when the server ends.
  using Answer = std::function<Json()>;
  using Reply = std::function<void(Answer)>;
  using Handler = std::function<void(const Json& request, const Reply& reply)>;

  struct Terms {
    pb::Signed certificate;                             // the router's own
    std::map<std::string, crypto::PublicKeys> clients;  // by name
  };

  NocServer(asio::io_context& loop, const Endpoint& listen, const crypto::Secret& own_seed, Terms terms,
            Handler handler);
  ~NocServer();  // on the loop

  // A client that is no longer listed gets no further answer.
  void set_terms(Terms terms);
  uint16_t port() const;

 private:
  class Inner;
  std::shared_ptr<Inner> inner_;
};

}  // namespace tallymesh
