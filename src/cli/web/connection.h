// One request to the page's server, in the clear or in TLS. Nothing is read that comes too late or makes it too long.
#pragma once

#include <httplib.h>

#include <filesystem>
#include <mutex>

#include "operator/tls.h"

namespace tallymesh::web {

using TlsSession = tls::Owned<SSL, SSL_free>;

// The server's certificate chain and key, in PEM. They are read again when they change, so a renewal needs no restart.
class ServerIdentity {
 public:
  // Throws BadInput.
  ServerIdentity(std::filesystem::path certificate, std::filesystem::path key);

  // With the last pair of files that was sound. Safe from several threads.
  TlsSession new_session();

 private:
  using Dates = std::array<std::filesystem::file_time_type, 2>;
  Dates dates() const;

  std::filesystem::path certificate_;
  std::filesystem::path key_;
  std::mutex mutex_;
  Dates read_as_of_;
  tls::Context context_;
};

class Connection : public httplib::Stream {
 public:
  // In the clear if `session` is null. The handshake is a part of the first read.
  Connection(socket_t socket, TlsSession session);
  ~Connection() override;
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;

  bool is_readable() const override { return left_ > 0; }
  bool is_writable() const override { return true; }
  ssize_t read(char* into, size_t size) override;
  ssize_t write(const char* from, size_t size) override;
  void get_remote_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  void get_local_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  socket_t socket() const override { return socket_; }

 private:
  using Deadline = std::chrono::steady_clock::time_point;

  // Repeats a read or write that would block, until the deadline. In the clear it waits for `events`.
  ssize_t persist(const std::function<ssize_t()>& attempt, short events, Deadline deadline);

  socket_t socket_;
  TlsSession session_;
  size_t left_;
  Deadline deadline_;
  bool has_failed_ = false;
};

}  // namespace tallymesh::web
