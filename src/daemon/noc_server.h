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
  // Runs on the loop, and may throw a refusal. What it returns makes the answer, on the server's thread.
  using Answer = std::function<Json()>;
  using Handler = std::function<Answer(const Json& request)>;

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
