#include "cli/incident/support.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include "cli/incident/story.h"

namespace tallymesh::incident {
namespace {

constexpr size_t kMostSignersNamed = 9;
constexpr double kSameMoment = 2;  // seconds: clocks differ, and a tool may have asked twice

std::string date_text(double unix_seconds) {
  return fmt::format("{:%F %T}", fmt::localtime(static_cast<std::time_t>(unix_seconds)));
}

std::string signers_text(const Support& support) {
  const double as_of = support.as_of();
  const auto is_borne_out = [&](const std::string& item) { return support.bears_out(item); };
  Names names;
  for (const Support::Signer& signer : support.signers) {
    std::string& name = names.emplace_back(signer.name);
    if (std::ranges::any_of(signer.lacks, is_borne_out)) name += " (in part)";
    if (std::abs(signer.as_of - as_of) > kSameMoment) name += fmt::format(" (at {})", date_text(signer.as_of));
  }
  return fmt::format("{}, as of {}", in_words(names, kMostSignersNamed), date_text(as_of));
}

}  // namespace

bool Support::may_lack_a_verdict() const {
  const size_t dissenters = std::ranges::count_if(signers, &Signer::holds_more);
  return !missed.empty() || (dissenters > 0 && signers.size() - dissenters < needed);
}

double Support::as_of() const {
  std::vector<double> times;
  for (const Signer& signer : signers) times.push_back(signer.as_of);
  std::ranges::sort(times);
  return times.at((times.size() - 1) / 2);
}

std::string Support::text() const {
  if (signers.empty()) return "This answer may be behind: no router has signed for it.";
  if (!has_enough_signers()) {
    return fmt::format("This answer may be behind: it is held only by {}, and with f = {} it takes {} routers.",
                       signers_text(*this), f, needed);
  }
  if (!missed.empty()) {
    return fmt::format("This answer may be behind: it lacks the conviction of {}, which is held by {} or more of {}.",
                       in_words(missed), needed, signers_text(*this));
  }
  if (may_lack_a_verdict()) {  // no convict is named, as that may be one liar's word
    return fmt::format("This answer may be behind: of {}, fewer than {} sign that it lacks no verdict.",
                       signers_text(*this), needed);
  }
  if (!reaches_most) {
    return fmt::format(
        "This answer may be behind: it is held only by {}, and it takes {} routers to speak for the mesh.",
        signers_text(*this), quorum);
  }
  if (!has_quorum) {
    return fmt::format(
        "This answer may be behind: of {}, some hold otherwise. {} routers agree, and it takes {} to speak for the "
        "mesh.",
        signers_text(*this), agreeing, quorum);
  }
  return fmt::format("Held by {}, with f = {}.{}", signers_text(*this), f,
                     is_checked ? "" : " Their keys are not checked, as operator.pub is not at hand.");
}

std::string Support::shortfall(const std::string& item) const {
  const Names names = holders_of(item);
  if (names.empty()) return "no router has signed that it holds that now";
  return fmt::format("only {} signed that it holds that now, and it takes {} routers",
                     names.size() == 1 ? names[0] : "each of " + in_words(names), needed);
}

Json Support::json() const {
  Json rows = Json::array();
  for (const Signer& signer : signers)
    rows.push_back({{"router", signer.name}, {"id", signer.id}, {"as_of", signer.as_of}});
  return {{"signed_by", rows},
          {"as_of", signers.empty() ? Json() : Json(as_of())},
          {"f", f},
          {"quorum", quorum},
          {"agreeing", agreeing},
          {"keys_checked", is_checked},
          {"may_be_behind", may_be_behind()},
          {"missed_convictions", missed}};
}

}  // namespace tallymesh::incident
