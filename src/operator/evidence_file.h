// A copy of an accusation or conviction that outsiders can check, and that stays after a pardon. The daemon, the tool
// and the test bed all name it by the rule here.
#pragma once

#include <filesystem>
#include <string>

namespace tallymesh {

// A router's word, with '_' for every character that means something in a path or to a shell.
std::string harmless(std::string word);

// "accused:de:at" is kept in "accused_de_at.evidence". Where two verdicts could share that name, or it is too long for
// a file, it is cut to fit and ends in '+' and a digest of the id.
std::string evidence_file_name(const std::string& id);

// For a shell: every file that save_evidence() may choose for this verdict.
std::string evidence_file_pattern(const std::string& id);

// Returns the file that now holds these bytes, durably. Evidence is never overwritten or moved: other evidence for the
// same id gets its own digest in its name. Throws std::system_error or BadInput.
// With `trusts_writers`, whoever has written such a file already is left to sync it.
std::filesystem::path save_evidence(const std::filesystem::path& folder, const std::string& id,
                                    const std::string& bytes, bool trusts_writers = false);

// In FOLDER/.pardons, where tally-verify looks, and where the shell's * does not.
void save_pardon_beside_evidence(const std::filesystem::path& folder, const std::string& bytes);

}  // namespace tallymesh
