#include "daemon/api/control_server.h"

#include <sys/stat.h>

#include <asio/dispatch.hpp>
#include <asio/read_until.hpp>
#include <asio/write.hpp>

#include "operator/control_client.h"

namespace tallymesh {
namespace {

namespace fs = std::filesystem;
using Local = asio::local::stream_protocol;

constexpr size_t kLongestRequest = 1 << 20;
constexpr int kDeepestRequest = 16;                // JSON is copied by recursion
constexpr std::chrono::seconds kTimeToAnswer{90};  // longer than any client waits
constexpr std::chrono::milliseconds kPauseAfterError{100};

// NOLINTNEXTLINE(misc-no-recursion): no deeper than `levels`
bool is_deeper_than(const Json& json, int levels) {
  if (!json.is_structured()) return false;
  bool is_deeper = levels == 0;
  for (auto part = json.begin(); !is_deeper && part != json.end(); ++part)
    is_deeper = is_deeper_than(*part, levels - 1);
  return is_deeper;
}

void answer(const ControlServer::Handler& handler, const std::string& text, const ControlServer::Reply& reply) {
  try {
    handler(read_request(text), reply);
  } catch (const std::exception& error) {
    reply(refusal_for(error));
  }
}

class Session : public std::enable_shared_from_this<Session> {
 public:
  Session(Local::socket socket, std::chrono::milliseconds patience)
      : socket_(std::move(socket)), patience_(patience), deadline_(socket_.get_executor()) {}

  void serve(const ControlServer::Handler& handler) {
    close_after(patience_);
    asio::async_read_until(socket_, asio::dynamic_buffer(text_, kLongestRequest), '\n',
                           [self = shared_from_this(), &handler](std::error_code error, size_t) {
                             if (error == asio::error::not_found)
                               return self->reply({{"error", "the request is longer than the limit of 1 MiB"}});
                             self->close_after(kTimeToAnswer);
                             answer(handler, self->text_, [self](const Json& json) { self->reply(json); });
                           });
  }

 private:
  void close_after(std::chrono::milliseconds time) {
    deadline_.expires_after(time);
    deadline_.async_wait([self = shared_from_this()](std::error_code) {
      if (self->deadline_.expiry() <= std::chrono::steady_clock::now()) self->socket_.close();
    });
  }

  void reply(const Json& json) {
    asio::dispatch(socket_.get_executor(), [self = shared_from_this(), text = json_line(json)]() mutable {
      self->text_ = std::move(text);
      self->close_after(self->patience_);
      asio::async_write(self->socket_, asio::buffer(self->text_),
                        [self](std::error_code, size_t) { self->close_after({}); });
    });
  }

  Local::socket socket_;
  std::chrono::milliseconds patience_;
  asio::steady_timer deadline_;
  std::string text_;
};

}  // namespace

Json read_request(std::string_view text) {
  Json request = Json::parse(text);
  if (is_deeper_than(request, kDeepestRequest)) throw std::runtime_error("the request is nested too deeply");
  return request;
}

Json refusal_for(const std::exception& error) {
  const std::string lead = dynamic_cast<const Json::exception*>(&error) ? "the request is malformed: " : "";
  return {{"error", lead + error.what()}};
}

// A killed daemon leaves its socket behind, with no one listening.
bool ControlServer::is_in_use(const fs::path& path) {
  std::error_code error;
  if (!fs::is_socket(path, error)) return false;
  asio::io_context io;
  Local::socket(io).connect(ShortPath(path).text(), error);
  return error != asio::error::connection_refused;
}

ControlServer::ControlServer(asio::io_context& io, fs::path path, Handler handler, std::chrono::milliseconds patience)
    : path_(std::move(path)), handler_(std::move(handler)), patience_(patience), acceptor_(io, Local()), pause_(io) {
  const std::string what = "make the control socket " + path_.string();
  fs::create_directories(path_.parent_path());
  const ShortPath name(path_);
  if (fs::is_socket(path_) && !is_in_use(path_)) fs::remove(path_);
  checked(::fchmod(acceptor_.native_handle(), 0600), what);  // before bind, so that it is never open to others
  const Local::endpoint endpoint(name.text());
  checked(::bind(acceptor_.native_handle(), endpoint.data(), endpoint.size()), what);
  acceptor_.listen();
  accept();
}

ControlServer::~ControlServer() { ::unlink(path_.c_str()); }

void ControlServer::accept() {
  acceptor_.async_accept([this](std::error_code error, Local::socket socket) {
    if (!error) std::make_shared<Session>(std::move(socket), patience_)->serve(handler_);
    pause_.expires_after(error ? kPauseAfterError : std::chrono::milliseconds::zero());  // out of descriptors
    pause_.async_wait([this](std::error_code) { accept(); });
  });
}

}  // namespace tallymesh
