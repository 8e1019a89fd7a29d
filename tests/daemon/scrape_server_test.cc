#include "daemon/api/scrape_server.h"

#include <gmock/gmock.h>

#include <asio/io_context.hpp>
#include <asio/read.hpp>
#include <asio/write.hpp>
#include <latch>

namespace tallymesh {
namespace {

using Tcp = asio::ip::tcp;

// A look at a stalled router takes two seconds, and Prometheus waits for ten.
TEST(ScrapeServerTest, RequestsThatCameDuringOneLookShareTheNext) {
  std::latch looking(1), released(1);
  int looks = 0;
  const ScrapeServer server(*Endpoint::parse("127.0.0.1:0"), [&] {
    if (++looks == 1) looking.count_down();
    released.wait();
    return "look " + std::to_string(looks);
  });
  asio::io_context io;
  std::vector<Tcp::socket> clients;
  const auto ask = [&] {
    clients.emplace_back(io).connect({asio::ip::address_v4::loopback(), server.port()});
    asio::write(clients.back(), asio::buffer(std::string_view("GET /metrics HTTP/1.1\r\n\r\n")));
  };
  ask();
  looking.wait();
  for (int more = 0; more < 50; ++more) ask();
  released.count_down();

  std::string answer;
  std::error_code end;
  asio::read(clients.back(), asio::dynamic_buffer(answer), end);
  EXPECT_THAT(answer, testing::ContainsRegex("look [2-9]$"));  // the kernel may hand the last ones over late
}

}  // namespace
}  // namespace tallymesh
