// Runs nftables commands.
#pragma once

#include <memory>
#include <string>

struct nft_ctx;

namespace tallymesh {

class Nftables {
 public:
  // A trial only asks the kernel whether it would take the commands. Throws std::system_error.
  explicit Nftables(bool is_trial = false);

  // All of them or none. Throws std::runtime_error, saying that `what` could not be done.
  // Returns what they list, as JSON.
  std::string run(const std::string& commands, const std::string& what);

 private:
  std::unique_ptr<nft_ctx, void (*)(nft_ctx*)> context_;
};

}  // namespace tallymesh
