// An inquiry whose result is about to be shown, so it has routers sign for that. News takes a moment to spread, and the
// router that it asks first may be a liar or cut off. So it tries again for a while before it calls anything unproven.
#pragma once

#include "cli/incident/quorum.h"
#include "cli/incident/signatures.h"

namespace tallymesh::incident {

class Briefing {
 public:
  enum class Of : uint8_t { kVerdicts, kLinks, kBoth, kVerdictsAndOrders };

  Briefing(Mesh mesh, Of subject, Inquiry::Scope scope = {}) : inquiry_(std::move(mesh), scope), subject_(subject) {}

  const Mesh& mesh() const { return inquiry_.mesh(); }
  // With their support, if any router was heard. While nothing changes, that is asked for only now and then. Valid
  // until the next call.
  Accounts& gather();
  // With nothing signed.
  Accounts& read();
  void renew_trust() { inquiry_.renew_trust(); }
  // As of the last gather(), unless that was of verdicts only. See map_of() and qualify_links().
  const std::optional<pb::Status>& map() const { return map_; }

 private:
  // Each item that needs signers, with the time for which it may still be spreading. None is waited for if that is 0.
  using Claims = std::map<std::string, Duration>;
  struct Remembered {
    Names situation;
    Support support;
    std::chrono::steady_clock::time_point until;
  };

  static Items newcomers(const Claims& first, const Claims& claims);
  Claims claims_in(const Accounts& accounts) const;
  Names situation_in(const Accounts& accounts) const;
  Shown shown_in(const Claims& claims, const Accounts& accounts, const Support& support) const;
  bool find_support(Accounts& accounts);

  Inquiry inquiry_;
  Of subject_;
  std::optional<pb::Status> map_;
  std::optional<Remembered> remembered_;
};

}  // namespace tallymesh::incident
