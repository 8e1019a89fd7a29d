#include "daemon/probe/round_files.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <fmt/format.h>

#include <set>

#include "base/codec.h"
#include "base/limits.h"
#include "operator/bad_input.h"
#include "operator/evidence_file.h"
#include "wire/signed.h"

namespace tallymesh {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kRoundsEnding = ".rounds";

fs::path file_of_rounds(const fs::path& folder, uint64_t number) {
  return folder / fmt::format("{:08}{}", number, kRoundsEnding);
}

std::set<uint64_t> numbers_in(const fs::path& folder) {
  std::set<uint64_t> numbers;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    uint64_t number = 0;
    if (entry->path().extension() == kRoundsEnding && absl::SimpleAtoi(entry->path().stem().string(), &number))
      numbers.insert(number);
  }
  return numbers;
}

void put_record(Buffer& out, uint64_t time_ms, const std::string& part) {
  put(out, static_cast<uint32_t>(part.size()));
  put(out, time_ms);
  append(out, as_bytes(part));
}

// Its time, and its part. That is empty at the end, and where the file is damaged.
std::pair<uint64_t, Bytes> next_record(Reader& reader) {
  const auto length = reader.get<uint32_t>();
  const auto time_ms = reader.get<uint64_t>();
  return {time_ms, reader.take(length)};
}

// A hub has gigabytes of rounds, so this reads no further.
Buffer first_record_in(const fs::path& file) {
  const Descriptor in(::open(file.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  uint32_t length = 0;
  if (::pread(in.get(), &length, sizeof length, 0) != sizeof length || length > 3 * limits::kLargestCertificate)
    return {};
  Buffer record(sizeof length + sizeof(uint64_t) + length);
  record.resize(std::max<ssize_t>(0, ::pread(in.get(), record.data(), record.size(), 0)));
  return record;
}

bool is_evidence(Bytes part) {
  pb::ProbeEvidence evidence;
  return !part.empty() && wire::parse(evidence, part);
}

}  // namespace

fs::path rounds_folder(const fs::path& state, const std::string& neighbor, bool is_outgoing) {
  if (neighbor.empty() || harmless(neighbor) != neighbor) throw BadInput("that is no router's name");
  return state / "probes" / ((is_outgoing ? "to-" : "from-") + neighbor);
}

// By bytes, or a router that keeps restarting would push its rounds out with short files. A full disk leaves an empty
// one for each round, and those must push out nothing.
Descriptor RoundFiles::begin_file(const fs::path& folder) const {
  make_folder(folder);
  const std::set<uint64_t> numbers = numbers_in(folder);
  size_t kept = quota_.bytes_each;
  for (auto number = numbers.rbegin(); number != numbers.rend(); ++number) {
    const fs::path file = file_of_rounds(folder, *number);
    const size_t bytes = fs::file_size(file);
    if (bytes > 0) kept += std::max(bytes, quota_.bytes_each / 64);
    if (bytes == 0 || kept > quota_.files * quota_.bytes_each) fs::remove(file);
  }
  const fs::path file = file_of_rounds(folder, numbers.empty() ? 1 : *numbers.rbegin() + 1);
  Descriptor opened(
      checked(::open(file.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0640), "make " + file.string()));
  sync_folder(folder);
  return opened;
}

void RoundFiles::add(const fs::path& folder, const pb::ProbeEvidence& certificates, const pb::ProbeRound& round,
                     uint64_t time_ms) {
  OpenFile open = std::exchange(open_[folder], {});  // after a failure, another file begins
  Buffer records;
  if (std::string both = certificates.SerializeAsString();
      both != open.certificates || open.bytes >= quota_.bytes_each) {
    put_record(records, time_ms, both);
    open = {begin_file(folder), std::move(both)};
  }
  pb::ProbeEvidence part;
  *part.add_rounds() = round;
  put_record(records, time_ms, part.SerializeAsString());
  const std::string what = "write to " + folder.string();
  for (Bytes rest = records; !rest.empty();)
    rest = rest.subspan(checked(::write(open.file.get(), rest.data(), rest.size()), what));
  checked(::fdatasync(open.file.get()), what);
  open.bytes += records.size();
  open_[folder] = std::move(open);
}

std::vector<pb::Signed> certificates_of_rounds(const fs::path& state) {
  std::map<std::string, pb::Signed> by_signature;
  std::error_code absent;
  for (const fs::path& folder : fs::directory_iterator(state / "probes", absent)) {
    for (const uint64_t number : numbers_in(folder)) {
      const Buffer first = first_record_in(file_of_rounds(folder, number));
      Reader reader(first);
      pb::ProbeEvidence part;
      if (!wire::parse(part, next_record(reader).second)) continue;
      for (const pb::Signed& one : part.certificates()) by_signature.try_emplace(one.signature(), one);
    }
  }
  std::vector<pb::Signed> all;
  std::ranges::transform(by_signature, std::back_inserter(all), [](const auto& one) { return one.second; });
  return all;
}

StoredRounds read_rounds(const fs::path& folder, uint64_t from_ms, uint64_t until_ms, size_t most_bytes) {
  StoredRounds found;
  std::string last_certificates;
  for (const uint64_t number : numbers_in(folder)) {
    const std::string file = read_file_or_nothing(file_of_rounds(folder, number));
    Reader reader(as_bytes(file));
    const Bytes certificates = next_record(reader).second;
    if (!is_evidence(certificates)) continue;
    while (!reader.rest().empty()) {
      const auto [time_ms, part] = next_record(reader);
      if (time_ms < from_ms || time_ms > until_ms || !is_evidence(part)) continue;
      if (found.evidence.size() >= most_bytes) {
        ++found.left_out;
        continue;
      }
      if (last_certificates != as_text(certificates)) found.evidence += last_certificates = as_text(certificates);
      found.evidence += as_text(part);
    }
  }
  return found;
}

}  // namespace tallymesh
