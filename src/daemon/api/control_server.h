// The control socket, for its owner only. It runs on the loop thread, and a slow client never makes that wait.
#pragma once

#include <asio/io_context.hpp>
#include <asio/local/stream_protocol.hpp>
#include <asio/steady_timer.hpp>
#include <filesystem>
#include <functional>

#include "operator/json.h"

namespace tallymesh {

// Takes time in proportion to the text. Throws if it is no JSON, or is nested deeper than any request is.
Json read_request(std::string_view text);
// The reply to a request whose handler has thrown this.
Json refusal_for(const std::exception& error);

class ControlServer {
 public:
  // The handler replies once, now or later and on any thread, or throws: an exception's text becomes the refusal.
  using Reply = std::function<void(const Json&)>;
  using Handler = std::function<void(const Json& request, const Reply& reply)>;

  // A client has `patience` to ask, and as long to take the answer. The handler's time does not count.
  ControlServer(asio::io_context& io, std::filesystem::path path, Handler handler,
                std::chrono::milliseconds patience = std::chrono::seconds(10));
  ~ControlServer();

  static bool is_in_use(const std::filesystem::path& path);

 private:
  void accept();

  std::filesystem::path path_;
  Handler handler_;
  std::chrono::milliseconds patience_;
  asio::local::stream_protocol::acceptor acceptor_;
  asio::steady_timer pause_;
};

}  // namespace tallymesh
