#include <fmt/core.h>
#include <httplib.h>
#include <poll.h>

#include <mutex>
#include <regex>

#include "cli/web/page.h"
#include "cli/web/view.h"
#include "operator/bad_input.h"

namespace tallymesh::web {
namespace {

// However many browsers look on, the routers are asked at most this often.
constexpr std::chrono::milliseconds kFreshFor{500};
constexpr std::chrono::milliseconds kTimeForEachRouter{3};  // so 3,200 are asked about every ten seconds

constexpr size_t kLongestRequest = 16384;
constexpr std::chrono::milliseconds kPatience{5000};  // for all of a request, and for each part of the answer

// One request, of which nothing is read that comes too late or makes it too long.
class BoundedStream : public httplib::Stream {
 public:
  explicit BoundedStream(socket_t socket) : socket_(socket) {}

  bool is_readable() const override {
    return left_ > 0 && is_ready(POLLIN, std::chrono::duration_cast<std::chrono::milliseconds>(
                                             deadline_ - std::chrono::steady_clock::now()));
  }
  bool is_writable() const override { return is_ready(POLLOUT, kPatience); }
  ssize_t read(char* into, size_t size) override {
    const ssize_t got = is_readable() ? ::recv(socket_, into, std::min(size, left_), 0) : -1;
    left_ -= std::max<ssize_t>(got, 0);
    return got;
  }
  ssize_t write(const char* from, size_t size) override {
    return is_writable() ? ::send(socket_, from, size, MSG_NOSIGNAL) : -1;
  }
  void get_remote_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  void get_local_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  socket_t socket() const override { return socket_; }

 private:
  bool is_ready(short events, std::chrono::milliseconds patience) const {
    pollfd wanted{socket_, events};
    return patience.count() > 0 && ::poll(&wanted, 1, static_cast<int>(patience.count())) > 0;
  }

  socket_t socket_;
  size_t left_ = kLongestRequest;
  std::chrono::steady_clock::time_point deadline_ = std::chrono::steady_clock::now() + kPatience;
};

// The library's own would keep headers without end, and a copy of the page for each range that is asked for.
class Server : public httplib::Server {
  bool process_and_close_socket(socket_t socket) override {
    const Descriptor owner(socket);
    BoundedStream stream(socket);
    bool is_closed = false;
    return process_request(stream, true, is_closed, [](httplib::Request& request) { request.ranges.clear(); });
  }
};

class LiveView {
 public:
  LiveView(incident::Mesh mesh, std::string title)
      : briefing_(std::in_place, std::move(mesh), incident::Briefing::Of::kBoth), title_(std::move(title)) {}

  Json get() {
    const std::scoped_lock lock(mutex_);
    if (std::chrono::steady_clock::now() >= stale_at_) {
      const auto began = std::chrono::steady_clock::now();
      const incident::Accounts& accounts = gather();
      view_ = view_of_mesh(*briefing_, accounts, prefixes_, title_);
      stale_at_ = std::max(std::chrono::steady_clock::now() + kFreshFor,
                           began + std::ssize(briefing_->mesh().contacts()) * kTimeForEachRouter);
    }
    return view_;
  }

 private:
  // A socket that was silent at the start, or had a dead key, may have a name by now.
  const incident::Accounts& gather() {
    const incident::Accounts& accounts = briefing_->gather();
    const auto answers_without_name = [&](const incident::Contact& contact) {
      return contact.name == contact.path &&
             std::ranges::count(accounts.silent, contact.name, &incident::Silence::router) == 0;
    };
    if (std::ranges::none_of(briefing_->mesh().contacts(), answers_without_name)) return accounts;
    incident::Mesh renamed = briefing_->mesh();
    renamed.learn_names();
    if (renamed.names() == briefing_->mesh().names() && renamed.impostors() == briefing_->mesh().impostors())
      return accounts;
    return briefing_.emplace(std::move(renamed), incident::Briefing::Of::kBoth).gather();
  }

  std::mutex mutex_;
  std::optional<incident::Briefing> briefing_;
  Prefixes prefixes_;
  std::string title_;
  Json view_;
  std::chrono::steady_clock::time_point stale_at_;
};

bool is_loopback(const std::string& host) {
  static const std::regex loopback(R"((localhost|127(\.\d{1,3}){3}|\[::1\])(:\d{1,5})?|::1)");
  return host.size() < 64 && std::regex_match(host, loopback);
}

// Any web site could point a name of its own at 127.0.0.1 and so read this page, were the Host header not checked.
void refuse_foreign_hosts(httplib::Server& server) {
  server.set_pre_routing_handler([](const httplib::Request& request, httplib::Response& response) {
    if (is_loopback(request.get_header_value("Host"))) return httplib::Server::HandlerResponse::Unhandled;
    response.status = 403;
    response.set_content("This page is served to localhost only.\n", "text/plain");
    return httplib::Server::HandlerResponse::Handled;
  });
}

int bind(httplib::Server& server, const ServerOptions& options) {
  // The library's default, SO_REUSEPORT, would let two servers share a port and answer by turns.
  server.set_socket_options([](socket_t socket) {
    const int on = 1;
    ::setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  });
  const int port = options.port == 0                                    ? server.bind_to_any_port(options.address)
                   : server.bind_to_port(options.address, options.port) ? options.port
                                                                        : -1;
  if (port < 0) {
    throw BadInput(
        fmt::format("cannot listen on {} port {}; choose another --port, or 0 for any", options.address, options.port));
  }
  return port;
}

}  // namespace

void serve(incident::Mesh mesh, const ServerOptions& options, const std::function<void(std::string)>& on_listening) {
  LiveView view(std::move(mesh), options.title);
  Server server;
  server.set_payload_max_length(0);
  server.set_default_headers(
      {{"Cache-Control", "no-store"}, {"X-Content-Type-Options", "nosniff"}, {"X-Frame-Options", "DENY"}});
  if (is_loopback(options.address)) refuse_foreign_hosts(server);
  // With a charset the library does not compress, which would take it a second a page.
  server.Get("/", [&](const httplib::Request&, httplib::Response& response) {
    response.set_content(page_showing(view.get()), "text/html; charset=utf-8");
  });
  server.Get("/view.json", [&](const httplib::Request&, httplib::Response& response) {
    response.set_content(json_line(view.get()), "application/json; charset=utf-8");
  });
  const int port = bind(server, options);
  const bool ipv6 = options.address.find(':') != std::string::npos;
  on_listening(fmt::format("http://{}:{}/", ipv6 ? "[" + options.address + "]" : options.address, port));
  server.listen_after_bind();
}

}  // namespace tallymesh::web
