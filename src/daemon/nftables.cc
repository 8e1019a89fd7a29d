#include "daemon/nftables.h"

#include <fmt/format.h>
#include <linux/netlink.h>
#include <nftables/libnftables.h>
#include <sys/socket.h>

#include <mutex>

#include "operator/files.h"

namespace tallymesh {
namespace {

std::mutex nftables_mutex;  // the library has state that its contexts share

// The library would end the process if it could not open this socket.
nft_ctx* new_nft_context() {
  const Descriptor trial(checked(::socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_NETFILTER), "use nftables"));
  const std::lock_guard lock(nftables_mutex);
  return nft_ctx_new(NFT_CTX_DEFAULT);
}

void free_nft_context(nft_ctx* context) {
  const std::lock_guard lock(nftables_mutex);
  nft_ctx_free(context);
}

}  // namespace

Nftables::Nftables(bool is_trial) : context_(new_nft_context(), free_nft_context) {
  nft_ctx_set_dry_run(context_.get(), is_trial);
  nft_ctx_output_set_flags(context_.get(), NFT_CTX_OUTPUT_JSON);
  nft_ctx_buffer_output(context_.get());
  nft_ctx_buffer_error(context_.get());
}

std::string Nftables::run(const std::string& commands, const std::string& what) {
  const std::lock_guard lock(nftables_mutex);
  if (nft_run_cmd_from_buffer(context_.get(), commands.c_str()) == 0) return nft_ctx_get_output_buffer(context_.get());
  const std::string_view why = nft_ctx_get_error_buffer(context_.get());
  throw std::runtime_error(
      fmt::format("cannot {}, which needs CAP_NET_ADMIN and nftables: {}", what, why.substr(0, why.find('\n'))));
}

}  // namespace tallymesh
