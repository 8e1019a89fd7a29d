// What each way of fingerprinting costs for one packet, with the header that it has at five hops.
#include <benchmark/benchmark.h>
#include <sodium.h>

#include "crypto/ghash.h"
#include "dataplane/count/packet_log.h"
#include "sha256.h"
#include "wire/pair_key.h"

namespace tallymesh::bench {
namespace {

constexpr size_t kHeader = wire::packet_overhead(6);
constexpr size_t kRouteHeader = kHeader - wire::kPacketTagSize;
constexpr crypto::Secret kKey{1, 2, 3};

template <typename Hash>
void time(benchmark::State& state, const Hash& hash) {
  if (sodium_init() < 0) return state.SkipWithError("libsodium cannot start");
  Buffer frame(kHeader + state.range(0), 7);
  for ([[maybe_unused]] auto pass : state) {
    benchmark::DoNotOptimize(frame.data());
    benchmark::DoNotOptimize(hash(frame));
  }
}

crypto::Digest blake2b(Bytes frame) {
  crypto::Digest digest;
  crypto_generichash(digest.data(), digest.size(), frame.data(), frame.size(), nullptr, 0);
  return digest;
}

// Of the route header and of the whole packet, as count::PacketLog takes them.
void log_fingerprints(benchmark::State& state) {
  time(state, [hash = crypto::PrivateHash(kKey)](Bytes frame) {
    return std::pair(hash(frame.first(kRouteHeader)), hash(frame.subspan(kRouteHeader)));
  });
}

void ghash_library(benchmark::State& state) {
  time(state, crypto::UniversalHash(kKey, crypto::UniversalHash::Code::kLibrary));
}

void ghash_own(benchmark::State& state) {
  if (!crypto::Ghash::is_supported()) return state.SkipWithError("this processor lacks AVX2 or VPCLMULQDQ");
  time(state, crypto::UniversalHash(kKey, crypto::UniversalHash::Code::kOwn));
}

void aes_gcm_seal(benchmark::State& state) {
  Buffer out(state.range(0));
  time(state, [&, gcm = crypto::Gcm(kKey)](Bytes frame) {
    return gcm.seal({}, frame.first(kRouteHeader), frame.subspan(kHeader), out.data());
  });
}

// One neighbour's page of the log, filled with so many packets of 64 bytes.
struct FilledLog {
  explicit FilledLog(int64_t packets) {
    for (int64_t sequence = 0; sequence < packets; ++sequence) log.took(RouterId{1}, packet(sequence));
  }
  wire::Packet packet(uint32_t sequence) {
    frame.clear();
    wire::RouteHeader::put(frame, {RouterId{1}, RouterId{2}}, {}, sequence, wire::header_time(clock.mesh()));
    frame.resize(frame.size() + wire::kPacketTagSize + 64);
    return wire::Packet::parse(frame).value();
  }

  Clock clock{Instant(1h), MeshTime(24h)};
  count::PacketLog log{clock, kKey, 8s};
  Buffer frame;
};

void log_fill(benchmark::State& state) {
  for ([[maybe_unused]] auto pass : state) benchmark::DoNotOptimize(FilledLog(state.range(0)).frame.data());
  state.SetItemsProcessed(state.iterations() * state.range(0));
}

void log_search(benchmark::State& state) {
  FilledLog filled(state.range(0));
  uint32_t sequence = 0;
  for ([[maybe_unused]] auto pass : state) {
    benchmark::DoNotOptimize(filled.log.account(RouterId{1}, filled.packet(sequence++).header));
  }
}

void sha256_openssl(benchmark::State& state) { time(state, fast_sha256); }
void sha256_libsodium(benchmark::State& state) { time(state, crypto::sha256); }
void blake2b_libsodium(benchmark::State& state) { time(state, blake2b); }
void siphash_libsodium(benchmark::State& state) { time(state, crypto::ShortMac(kKey)); }

void sizes(benchmark::internal::Benchmark* benchmark) { benchmark->Arg(64)->Arg(400)->Arg(1400); }

BENCHMARK(sha256_openssl)->Apply(sizes);
BENCHMARK(sha256_libsodium)->Apply(sizes);
BENCHMARK(blake2b_libsodium)->Apply(sizes);
BENCHMARK(siphash_libsodium)->Apply(sizes);
BENCHMARK(log_fingerprints)->Apply(sizes);
BENCHMARK(ghash_library)->Apply(sizes)->Arg(9000);
BENCHMARK(ghash_own)->Apply(sizes)->Arg(9000);
BENCHMARK(aes_gcm_seal)->Apply(sizes);
BENCHMARK(log_fill)->Arg(4000)->Arg(1 << 22);
BENCHMARK(log_search)->Arg(4000)->Arg(1 << 22);

}  // namespace
}  // namespace tallymesh::bench
