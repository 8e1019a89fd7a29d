// Works out which signatures of retired keys are to count, beyond those that the operator's folder has noted.
//
// A folder cannot know that it is a backup, so the routers are asked what they hold. But they also hold whatever a
// thief has signed, and only the operator can tell that from what the folder has forgotten.
#pragma once

#include <filesystem>
#include <map>

#include "operator/bad_input.h"
#include "wire/operator_key.h"

namespace tallymesh {

struct Keeping {
  std::vector<std::filesystem::path> files;  // evidence, pardons and certificates that are the operator's own
  std::vector<pb::Signed> held;              // by routers. Whatever no key of the operator's has signed is passed over
  std::vector<std::string> adopted;          // the codes of those of them that are the operator's own
  bool disowns_rest = false;
  bool may_lack_evidence = false;      // of pardoned convictions
  bool is_offline = true;              // the operator's word that all in the folder is their own
  wire::KeyNumbers convicts{};         // against which the routers hold evidence
  std::vector<std::string> unheard{};  // routers that were not asked, or did not answer
};

class Keeper {
 public:
  // Throws BadInput, with their codes, if routers hold anything that is neither kept, adopted nor disowned.
  Keeper(wire::OperatorKey key, const Keeping& keeping);

  wire::OperatorKey key() const { return key_.disowning(disowned_).keeping(kept_); }
  // Each change to the lists, in words.
  const std::vector<std::string>& changes() const { return changes_; }
  bool has_disowned() const { return !disowned_.empty(); }
  // Those that were added.
  const std::vector<pb::Signed>& certificates() const { return certificates_; }
  const std::vector<pb::Signed>& pardons() const { return pardons_; }

 private:
  struct Word {
    pb::Signed envelope;
    const google::protobuf::Descriptor* type = nullptr;
    wire::SignatureIds ids;
    std::string text;
  };
  using Unknown = std::map<std::string, Word>;  // by code

  std::optional<Word> read(const pb::Signed& envelope) const;
  bool counts(const Word& word) const;
  void keep(const Word& word);
  void add(const std::filesystem::path& file);
  Unknown unknown_among(const std::vector<pb::Signed>& held) const;
  void adopt(const std::vector<std::string>& codes, Unknown& unknown);
  static std::string code_of_all(const Unknown& unknown);
  [[noreturn]] static void refuse(const Unknown& unknown);

  wire::OperatorKey key_;
  wire::SignatureIds kept_;
  wire::SignatureIds disowned_;
  std::vector<std::string> changes_;
  std::vector<pb::Signed> certificates_;
  std::vector<pb::Signed> pardons_;
};

// The refusal. Each line begins with a code.
class UnknownSignatures : public BadInput {
 public:
  UnknownSignatures(const std::string& message, std::vector<std::string> lines)
      : BadInput(message), lines_(std::make_shared<const std::vector<std::string>>(std::move(lines))) {}
  const std::vector<std::string>& lines() const { return *lines_; }

 private:
  std::shared_ptr<const std::vector<std::string>> lines_;
};

}  // namespace tallymesh
