// Asks routers from another host, through their NOC listeners. Once TLS has admitted the client (see tls.h), the router
// sends one line, {"certificate": its own, in hex}, which must certify the key that it has just shown. Then come lines
// as on the control socket, any number of them, of which only questions are answered.
#pragma once

#include <map>
#include <mutex>

#include "operator/control_client.h"
#include "operator/endpoint.h"
#include "operator/tls.h"
#include "wire/operator_key.h"

namespace tallymesh {

class Noc : public std::enable_shared_from_this<Noc> {
 public:
  Noc(const crypto::Secret& own_seed, wire::OperatorKey operator_key);

  // Its copies share one connection, which is made when it is needed.
  ControlClient client_of(const std::string& router, const Endpoint& address, std::chrono::milliseconds patience);

  // In place of the earlier one, for open connections too.
  void trust(wire::OperatorKey operator_key);
  // From now on, no key that this pardon has killed is taken for its router. False at a forgery. A correct router
  // shows none, but for those that are disowned, which it holds until it restarts.
  bool heed(const pb::Signed& pardon);

 private:
  class Channel;

  bool is_dead(uint32_t router, uint32_t generation);
  std::shared_ptr<const wire::OperatorKey> operator_key();

  tls::KeyTest any_key_ = [](const crypto::PublicKey&) { return true; };  // until its certificate has come
  tls::Context context_;
  std::string pass_;
  std::mutex mutex_;
  std::shared_ptr<const wire::OperatorKey> operator_key_;
  std::map<uint32_t, uint32_t> first_living_;  // generations, by router
};

}  // namespace tallymesh
