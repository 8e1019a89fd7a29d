#include "daemon/api/noc_server.h"

#include <gtest/gtest.h>

#include <asio/executor_work_guard.hpp>
#include <thread>

#include "operator/noc_client.h"
#include "wire/certificate.h"

namespace tallymesh {
namespace {

// A handler that sleeps stands in for a process that is paused amid a question.
TEST(ANocServer, TakesNoPauseForWorkFromWhichTheLoopMustRest) {
  const crypto::Secret own{1};
  const crypto::Secret desk{2};
  const crypto::SecretKey authority({3});
  pb::Certificate says;
  says.set_name("a");
  says.set_key(std::string(as_text(crypto::SecretKey(own).public_key())));
  asio::io_context loop;
  auto work = asio::make_work_guard(loop);
  const NocServer server(loop, Endpoint::parse("127.0.0.1:0").value(), own,
                         {wire::certify(says, authority), {{"desk", crypto::SecretKey(desk).public_keys()}}},
                         [](const Json& request, const NocServer::Reply& reply) {
                           if (request.contains("pause")) std::this_thread::sleep_for(2s);
                           reply([] { return Json::object(); });
                         });
  const std::jthread thread([&] { loop.run(); });
  const ControlClient client = std::make_shared<Noc>(desk, authority.public_key())
                                   ->client_of("a", {parse_address("127.0.0.1").value(), server.port()}, 12s);
  EXPECT_NO_THROW(client.call({{"pause", true}}));
  EXPECT_NO_THROW(client.call(Json::object()));
  work.reset();
}

}  // namespace
}  // namespace tallymesh
