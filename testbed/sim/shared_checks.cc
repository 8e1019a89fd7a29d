#include "sim/shared_checks.h"

#include <mutex>

#include "base/codec.h"
#include "crypto/keys.h"

namespace tallymesh::sim {
namespace {

constexpr size_t kGoodSignatures = 1 << 16;
constexpr size_t kLargestCachedMessage = 4096;

struct GoodSignature {
  std::mutex mutex;
  crypto::PublicKey key{};
  std::string message;
  std::string signature;
};

bool check_once(const crypto::PublicKey& key, Bytes message, Bytes signature, crypto::Check check) {
  static std::vector<GoodSignature> cache(kGoodSignatures);
  if (signature.size() < sizeof(uint32_t) || message.size() > kLargestCachedMessage)
    return check(key, message, signature);
  GoodSignature& good = cache[load<uint32_t>(signature.data()) % cache.size()];
  const std::scoped_lock lock(good.mutex);
  if (good.signature == as_text(signature) && good.key == key && good.message == as_text(message)) return true;
  if (!check(key, message, signature)) return false;
  good.key = key;
  good.message = as_text(message);
  good.signature = as_text(signature);
  return true;
}

}  // namespace

void share_signature_checks() { crypto::set_cached_check(check_once); }

}  // namespace tallymesh::sim
