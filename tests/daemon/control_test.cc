#include <gmock/gmock.h>

#include <asio/read.hpp>
#include <thread>

#include "daemon/api/control_server.h"
#include "operator/control_client.h"
#include "temp_folder.h"

namespace tallymesh {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

void echo(const Json& request, const ControlServer::Reply& reply) {
  if (request.contains("refuse")) throw std::runtime_error("no");
  reply(request);
}

class ControlTest : public testing::Test {
 protected:
  ~ControlTest() override { io.stop(); }

  TempFolder folder;
  fs::path path = folder / std::string(150, 'd') / "control.sock";
  asio::io_context io;
  ControlServer server{io, path, echo};
  std::jthread loop{[this] { io.run(); }};
};

TEST_F(ControlTest, AnswersOnAPathLongerThanASocketAddress) {
  const Json request = {{"text", std::string(500'000, 'x')}};
  EXPECT_EQ(ControlClient(path).call(request), request);
}

TEST_F(ControlTest, IsForItsOwnerOnly) {
  EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_read | fs::perms::owner_write);
}

TEST_F(ControlTest, PassesARefusalOn) {
  EXPECT_THAT([&] { ControlClient(path).call({{"refuse", true}}); }, ThrowsMessage<ControlError>("no"));
}

TEST_F(ControlTest, ServesOthersWhileOneClientSaysNothing) {
  asio::io_context other;
  asio::local::stream_protocol::socket silent(other);
  silent.connect(ShortPath(path).text());
  EXPECT_NO_THROW(ControlClient(path).status());
}

TEST_F(ControlTest, DoesNotTakeTheSocketOfARunningDaemon) {
  asio::io_context other;
  EXPECT_THROW(ControlServer(other, path, echo), std::system_error);
  EXPECT_NO_THROW(ControlClient(path).status());
}

TEST(ControlServer, AnswersARequestThatTakesLongerThanAClientMayToAsk) {
  const TempFolder folder;
  asio::io_context io;
  asio::steady_timer work(io);
  const auto answer_late = [&](const Json& request, const ControlServer::Reply& reply) {
    work.expires_after(std::chrono::milliseconds(50));
    work.async_wait([=](std::error_code) { reply(request); });
  };
  const ControlServer server(io, folder / "control.sock", answer_late, std::chrono::milliseconds(10));
  asio::local::stream_protocol::socket client(io);
  client.connect(ShortPath(folder / "control.sock").text());
  client.send(asio::buffer(std::string("[]\n")));
  std::string answer;
  asio::async_read(client, asio::dynamic_buffer(answer), [&](std::error_code, size_t) { io.stop(); });
  io.run();
  EXPECT_EQ(answer, "[]\n");
}

TEST(ControlClient, SaysWhatToDoWhenNoOneListens) {
  EXPECT_THAT([] { ControlClient("/nonexistent/control.sock").status(); },
              ThrowsMessage<Unreachable>(HasSubstr("check that tallyd is running")));
}

TEST(ControlClient, GivesUpOnADaemonThatDoesNotAnswer) {
  const TempFolder folder;
  asio::io_context paused;
  const ControlServer server(paused, folder / "control.sock", echo);
  EXPECT_THROW(ControlClient(folder / "control.sock", std::chrono::milliseconds(1)).status(), Unreachable);
}

}  // namespace
}  // namespace tallymesh
