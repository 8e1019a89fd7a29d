// For x86-64. Other processors have fast_portable.cc.
#include "crypto/fast.h"

#ifdef __x86_64__

#include <highwayhash/highwayhash_target.h>
#include <intel-ipsec-mb.h>
#include <sodium.h>

#include <stdexcept>

#include "base/codec.h"
#include "base/prefetch.h"
#include "crypto/ghash.h"

namespace tallymesh::crypto {
namespace {

// The library goes by what the processor lists. The compiler's test also asks whether the system has switched it on.
uint64_t features_switched_off() {
  return (__builtin_cpu_supports("avx") ? 0 : IMB_FEATURE_AVX | IMB_FEATURE_AVX2) |
         (__builtin_cpu_supports("avx512f") ? 0 : IMB_FEATURE_AVX512_SKX);
}

// Only its table of functions for this processor is used, and those keep no state.
IMB_MGR* library() {
  static const std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> manager = [] {
    require_instructions();
    IMB_MGR* created = alloc_mb_mgr(0);
    created->features &= ~features_switched_off();
    init_mb_mgr_auto(created, nullptr);
    return std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)>(created, free_mb_mgr);
  }();
  return manager.get();
}

// Whether it uses this processor's 512-bit registers.
bool is_library_wide() {
  constexpr uint64_t kNeeded = IMB_FEATURE_VAES | IMB_FEATURE_VPCLMULQDQ;
  static const bool has_them = library()->used_arch == IMB_ARCH_AVX512 && (library()->features & kNeeded) == kNeeded;
  return has_them;
}

// The powers of the hash key lie highest first, and a text needs one for each block until it has used them all.
void prefetch_powers(const gcm_key_data& key, size_t bytes) {
  const auto& layouts = key.ghash_keys;
  const Bytes powers =
      is_library_wide() ? Bytes(layouts.vaes_avx512.shifted_hkey) : Bytes(layouts.avx2_avx512.shifted_hkey);
  const Bytes needed = powers.last(std::min(bytes + 16, powers.size()));
  prefetch_memory(needed.data(), needed.size());
}

}  // namespace

void require_instructions() {
  if (__builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul") && __builtin_cpu_supports("sse4.2")) return;
  throw std::runtime_error(
      "this processor lacks AES-NI, PCLMULQDQ or SSE4.2. If it is a virtual one, give it the host's model, as with "
      "QEMU's -cpu host");
}

// It heeds the library's list of features, so that testbed/promises can keep a router on the library.
UniversalHash::Code UniversalHash::quickest() {
  const bool is_possible = (library()->features & IMB_FEATURE_VPCLMULQDQ) != 0 && Ghash::is_supported();
  return is_possible && !is_library_wide() ? Code::kOwn : Code::kLibrary;
}

UniversalHash::UniversalHash(const Secret& key, Code code) : code_(code) {
  if (code == Code::kOwn) {
    key_ = std::make_shared<Ghash>(key);
    return;
  }
  auto expanded = std::make_shared<gcm_key_data>();
  IMB_GHASH_PRE(library(), key.data(), expanded.get());
  key_ = std::move(expanded);
}

void UniversalHash::prefetch(size_t bytes) const {
  code_ == Code::kOwn ? static_cast<const Ghash*>(key_.get())->prefetch(bytes)
                      : prefetch_powers(*static_cast<const gcm_key_data*>(key_.get()), bytes);
}

UniversalHash::Value UniversalHash::operator()(Bytes bytes, Value before) const {
  if (bytes.empty()) return before;
  if (code_ == Code::kOwn) return (*static_cast<const Ghash*>(key_.get()))(bytes, before);
  const auto* expanded = static_cast<const gcm_key_data*>(key_.get());
  IMB_GHASH(library(), expanded, bytes.data(), bytes.size(), before.data(), sizeof before);
  return before;
}

uint64_t LongMac::operator()(Bytes bytes) const {
  // A copy would be read back in one piece, which must wait for all earlier writes.
  const auto& key = *reinterpret_cast<const highwayhash::HHKey*>(key_.data());
  // The library's own choice of instructions takes AVX2 where that is switched off, and slows a short input by a fifth.
  uint64_t value = 0;
  if (__builtin_cpu_supports("avx2")) {
    highwayhash::HighwayHash<HH_TARGET_AVX2>()(key, as_text(bytes).data(), bytes.size(), &value);
  } else {
    highwayhash::HighwayHash<HH_TARGET_SSE41>()(key, as_text(bytes).data(), bytes.size(), &value);
  }
  return value;
}

Gcm::Gcm(const Secret& key) : key_(std::make_shared<gcm_key_data>()) {
  IMB_AES128_GCM_PRE(library(), key.data(), key_.get());
}

Gcm::Tag Gcm::seal(const Nonce& nonce, Bytes header, Bytes plaintext, uint8_t* out) const {
  gcm_context_data context;
  Tag tag{};
  IMB_AES128_GCM_ENC(library(), key_.get(), &context, out, plaintext.data(), plaintext.size(), nonce.data(),
                     header.data(), header.size(), tag.data(), tag.size());
  return tag;
}

bool Gcm::open(const Nonce& nonce, Bytes header, Bytes ciphertext, Bytes tag, uint8_t* out) const {
  gcm_context_data context;
  Tag expected{};
  IMB_AES128_GCM_DEC(library(), key_.get(), &context, out, ciphertext.data(), ciphertext.size(), nonce.data(),
                     header.data(), header.size(), expected.data(), expected.size());
  return same(expected, tag);
}

void Gcm::prefetch(size_t bytes) const {
  constexpr size_t kRoundKeys = 11 * 16;
  prefetch_memory(key_->expanded_keys, kRoundKeys);
  prefetch_powers(*key_, bytes);
}

}  // namespace tallymesh::crypto

#endif
