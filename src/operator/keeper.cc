#include "operator/keeper.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include "operator/key_files.h"
#include "operator/key_folder.h"

namespace tallymesh {
namespace {

// Long enough that a thief cannot make another signature with the same code.
std::string code_of(const crypto::Digest& id) { return to_hex(Bytes(id).first(12)); }

std::string date_of(uint64_t unix_seconds) {
  const auto seconds = static_cast<std::time_t>(std::min<uint64_t>(unix_seconds, UINT32_MAX));
  return fmt::format("{:%F %T} UTC", fmt::gmtime(seconds));
}

// Empty for most certificates.
std::string effect_on_others(const pb::Certificate& says) {
  std::string text;
  if (!says.source_prefixes().empty())
    text += fmt::format(", with source_prefixes [{}]", fmt::join(says.source_prefixes(), " "));
  if (!says.successors().empty()) text += fmt::format(", keeping [{}] routed", fmt::join(says.successors(), " "));
  if (says.source_check() == pb::Certificate::ALLOW) text += ", with check_sources off";
  for (const auto& one : says.withdrawals())
    text += fmt::format(", taking [{}] from the router with id {}", fmt::join(one.prefixes(), " "), one.router());
  return text;
}

std::string described(const pb::Certificate& says) {
  std::vector<std::string> links;
  for (const pb::Certificate::Link& link : says.links()) links.push_back(link.name());
  constexpr uint32_t kFirstDatedSerial = 1'000'000'000;  // a router's first certificate is only numbered
  const std::string date = says.serial() < kFirstDatedSerial ? "undated" : date_of(says.serial());
  return fmt::format(
      "the certificate of {}, generation {}, serial {} ({}), for the key {}, with max_compromised {}, links to [{}] "
      "and "
      "prefixes [{}]{}",
      says.name(), says.generation(), says.serial(), date, to_hex(as_bytes(says.key())), says.max_compromised(),
      fmt::join(links, " "), fmt::join(says.prefixes(), " "), effect_on_others(says));
}

std::string described(const pb::Pardon& says) {
  if (says.generation() == 0) return "a pardon that kills no key, of " + date_of(says.epoch());
  return fmt::format("the pardon of {} up to generation {}, of {}", says.name(), says.generation(),
                     date_of(says.epoch()));
}

std::string described(const pb::Order& says) {
  return fmt::format("the order to {} {} for {} s, of {}", says.kind() == pb::Order::AVOID ? "avoid" : "clear",
                     fmt::join(says.names(), " "), says.lasts_s(), date_of(says.issued_ms() / 1000));
}

}  // namespace

Keeper::Keeper(wire::OperatorKey key, const Keeping& keeping) : key_(std::move(key)) {
  for (const std::filesystem::path& file : keeping.files) add(file);
  Unknown unknown = unknown_among(keeping.held);
  adopt(keeping.adopted, unknown);
  if (!unknown.empty() && !keeping.disowns_rest) refuse(unknown);
  // Not a certificate's identity, which a true one may have too. Without being kept, that counts for nothing.
  for (const auto& [code, word] : unknown) {
    disowned_.insert(wire::signature_id(word.envelope));
    changes_.push_back("disowned: " + word.text);
  }
}

// Empty unless one of the operator's keys has signed it.
std::optional<Keeper::Word> Keeper::read(const pb::Signed& envelope) const {
  const wire::SignatureIds own{wire::signature_id(envelope)};
  const wire::OperatorKey any(key_.current(), key_.retired(), own);
  if (const auto says = wire::open<pb::Certificate>(envelope, any))
    return Word{envelope, pb::Certificate::descriptor(), signatures_of_certificate(envelope), described(*says)};
  if (const auto says = wire::open<pb::Pardon>(envelope, any))
    return Word{envelope, pb::Pardon::descriptor(), own, described(*says)};
  if (const auto says = wire::open<pb::Order>(envelope, any))
    return Word{envelope, pb::Order::descriptor(), own, described(*says)};
  return std::nullopt;
}

bool Keeper::counts(const Word& word) const {
  return kept_.contains(wire::signature_id(word.envelope)) || key_.has_signed(word.envelope, *word.type);
}

void Keeper::keep(const Word& word) {
  if (counts(word)) return;
  kept_.insert(word.ids.begin(), word.ids.end());
  changes_.push_back("kept: " + word.text);
  if (word.type == pb::Certificate::descriptor()) certificates_.push_back(word.envelope);
  if (word.type == pb::Pardon::descriptor()) pardons_.push_back(word.envelope);
}

void Keeper::add(const std::filesystem::path& file) {
  const auto is_taken = [&](const pb::Signed& envelope) {
    const auto word = read(envelope);
    if (word) keep(*word);
    return word.has_value();
  };
  const auto are_taken = [&](const auto& one) { return std::ranges::all_of(one.certificates(), is_taken); };
  const std::string bytes = read_file(file);
  if (pb::Signed envelope; envelope.ParseFromString(bytes) && is_taken(envelope)) return;
  if (pb::ProbeEvidence probes; probes.ParseFromString(bytes) && !probes.rounds().empty() && are_taken(probes)) return;
  pb::Evidence evidence;
  if (!evidence.ParseFromString(bytes) || evidence.accusations().empty() ||
      !std::ranges::all_of(evidence.accusations(), are_taken))
    throw BadInput(file, "this is no evidence, pardon or certificate of this mesh");
}

Keeper::Unknown Keeper::unknown_among(const std::vector<pb::Signed>& held) const {
  Unknown unknown;
  for (const pb::Signed& envelope : held) {
    const crypto::Digest id = wire::signature_id(envelope);
    if (key_.kept().contains(id) || key_.disowned().contains(id)) continue;
    if (auto word = read(envelope); word && !counts(*word)) unknown.emplace(code_of(id), std::move(*word));
  }
  return unknown;
}

// It stands for just the list that the operator has read, and so for nothing that a thief has signed since.
std::string Keeper::code_of_all(const Unknown& unknown) {
  std::string codes;
  for (const auto& [code, word] : unknown) codes += code;
  return code_of(crypto::sha256(as_bytes(codes)));
}

// A code that matches nothing is no fault if nothing is left to decide, as when a command is repeated.
void Keeper::adopt(const std::vector<std::string>& codes, Unknown& unknown) {
  std::set<std::string> left(codes.begin(), codes.end());
  std::erase_if(unknown, [&](const auto& one) {
    if (left.erase(one.first) == 0) return false;
    keep(one.second);
    return true;
  });
  if (left.erase(code_of_all(unknown)) > 0) {
    for (const auto& [code, word] : std::exchange(unknown, {})) keep(word);
  }
  if (!left.empty() && !unknown.empty())
    throw BadInput("--adopt " + *left.begin() +
                   " fits nothing that the routers hold now; leave it out to see the list");
}

void Keeper::refuse(const Unknown& unknown) {
  std::vector<std::string> lines;
  for (const auto& [code, word] : unknown) lines.push_back(code + "  " + word.text);
  std::ranges::sort(lines, {}, [](std::string_view line) { return line.substr(line.find(' ')); });
  throw UnknownSignatures(
      fmt::format("the routers hold these, which this folder has not signed: it is a backup, or a thief has the key. "
                  "Nothing has changed. If all are your own, add --adopt {}. Otherwise give --adopt the code of each "
                  "that is, and add --disown",
                  code_of_all(unknown)),
      std::move(lines));
}

}  // namespace tallymesh
