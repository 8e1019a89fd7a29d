#include <fmt/core.h>
#include <httplib.h>

#include <mutex>
#include <regex>

#include "cli/web/connection.h"
#include "cli/web/logins.h"
#include "cli/web/page.h"
#include "cli/web/view.h"
#include "operator/bad_input.h"

namespace tallymesh::web {
namespace {

// However many browsers look on, the routers are asked at most this often.
constexpr std::chrono::milliseconds kFreshFor{500};
constexpr std::chrono::milliseconds kTimeForEachRouter{3};  // so 3,200 are asked about every ten seconds

// A client that says nothing holds one for 5 s.
constexpr size_t kServerThreads = 64;

// The library's own would keep headers without end, and a copy of the page for each range that is asked for.
class Server : public httplib::Server {
 public:
  explicit Server(const ServerOptions& options) {
    new_task_queue = [] { return new httplib::ThreadPool(kServerThreads); };  // NOLINT: the library owns it
    if (options.tls_certificate.empty()) return;
    identity_.emplace(options.tls_certificate, options.tls_key.empty() ? options.tls_certificate : options.tls_key);
  }

 private:
  bool process_and_close_socket(socket_t socket) override {
    const Descriptor owner(socket);
    TlsSession session = identity_ ? identity_->new_session() : nullptr;
    if (identity_ && !session) return false;
    Connection connection(socket, std::move(session));
    bool is_closed = false;
    return process_request(connection, true, is_closed, [](httplib::Request& request) { request.ranges.clear(); });
  }

  std::optional<ServerIdentity> identity_;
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
      view_ = view_of_mesh(*briefing_, accounts, memory_, title_);
      stale_at_ = std::max(std::chrono::steady_clock::now() + kFreshFor,
                           began + std::ssize(briefing_->mesh().contacts()) * kTimeForEachRouter);
    }
    return view_;
  }

  std::optional<History::File> evidence(const std::string& id) {
    get();  // it may have been pardoned since a browser last asked
    const std::scoped_lock lock(mutex_);
    return memory_.history.evidence(id, briefing_->mesh());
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
  Memory memory_;
  std::string title_;
  Json view_;
  std::chrono::steady_clock::time_point stale_at_;
};

bool is_loopback(const std::string& host) {
  static const std::regex loopback(R"((localhost|127(\.\d{1,3}){3}|\[::1\])(:\d{1,5})?|::1)");
  return host.size() < 64 && std::regex_match(host, loopback);
}

using Routing = httplib::Server::HandlerResponse;

Routing refuse(httplib::Response& response, int status, const char* why) {
  response.status = status;
  response.set_content(why, "text/plain");
  return Routing::Handled;
}

// Any web site could point a name of its own at 127.0.0.1 and so read this page, were the Host header not checked. A
// browser gives that name no password, so with a login any name will do, such as a proxy's.
Routing refuse_foreign_hosts(const httplib::Request& request, httplib::Response& response) {
  if (is_loopback(request.get_header_value("Host"))) return Routing::Unhandled;
  return refuse(response, 403, "Without a login, this page is served to localhost only.\n");
}

Routing refuse_strangers(Logins& logins, bool has_tls, const httplib::Request& request,
                         httplib::Response& response) try {
  const auto [outcome, ticket] =
      logins.check(request.get_header_value("Authorization"), request.get_header_value("Cookie"));
  if (!ticket.empty())
    response.set_header("Set-Cookie", ticket + "; HttpOnly; SameSite=Strict" + (has_tls ? "; Secure" : ""));
  if (outcome == Logins::Outcome::kAdmitted) return Routing::Unhandled;
  if (outcome == Logins::Outcome::kBusy) return refuse(response, 429, "Too many logins are tried. Try again.\n");
  response.set_header("WWW-Authenticate", R"(Basic realm="Tallymesh", charset="UTF-8")");
  return refuse(response, 401, "This page needs a login.\n");
} catch (const std::exception& error) {
  fmt::print(stderr, "tally: nobody can log in: {}\n", error.what());
  return refuse(response, 503, "Nobody can log in. The server's log says why.\n");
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

void check_options(const ServerOptions& options) {
  if (!is_loopback(options.address) && (options.users.empty() || options.tls_certificate.empty())) {
    throw BadInput(fmt::format(
        "other hosts could read the page at '{}'; give it both --tls-cert and --users, or leave --bind at 127.0.0.1",
        options.address));
  }
  if (!options.users.empty()) const Logins readable(options.users);
  const Server sound(options);
}

void serve(incident::Mesh mesh, const ServerOptions& options, const std::function<void(std::string)>& on_listening) {
  check_options(options);
  LiveView view(std::move(mesh), options.title);
  std::optional<Logins> logins;
  if (!options.users.empty()) logins.emplace(options.users);
  Server server(options);
  server.set_payload_max_length(0);
  server.set_tcp_nodelay(true);  // an answer is several writes
  server.set_default_headers(
      {{"Cache-Control", "no-store"}, {"X-Content-Type-Options", "nosniff"}, {"X-Frame-Options", "DENY"}});
  server.set_pre_routing_handler([&](const httplib::Request& request, httplib::Response& response) {
    return logins ? refuse_strangers(*logins, !options.tls_certificate.empty(), request, response)
                  : refuse_foreign_hosts(request, response);
  });
  // With a charset the library does not compress, which would take it a second a page.
  server.Get("/", [&](const httplib::Request&, httplib::Response& response) {
    response.set_content(page_showing(view.get()), "text/html; charset=utf-8");
  });
  server.Get("/evidence", [&](const httplib::Request& request, httplib::Response& response) {
    const auto file = view.evidence(request.get_param_value("id"));
    if (!file) {
      response.status = 404;
      return response.set_content("No proven verdict in force has that id. Ask as in evidence?id=convicted:ROUTER\n",
                                  "text/plain");
    }
    response.set_header("Content-Disposition", fmt::format(R"(attachment; filename="{}")", file->name));
    response.set_content(file->bytes, "application/octet-stream");
  });
  server.Get("/view.json", [&](const httplib::Request&, httplib::Response& response) {
    response.set_content(json_line(view.get()), "application/json; charset=utf-8");
  });
  const int port = bind(server, options);
  const bool ipv6 = options.address.find(':') != std::string::npos;
  on_listening(fmt::format("{}://{}:{}/", options.tls_certificate.empty() ? "http" : "https",
                           ipv6 ? "[" + options.address + "]" : options.address, port));
  server.listen_after_bind();
}

}  // namespace tallymesh::web
