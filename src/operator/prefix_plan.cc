#include "operator/prefix_plan.h"

#include "base/limits.h"
#include "wire/certificate.h"

namespace tallymesh {
namespace {

using Claim = std::pair<uint32_t, std::string>;  // a router's id, and a prefix
using Withdrawn = std::map<Claim, uint32_t>;     // each with the first serial that lacks it

Withdrawn withdrawn_in(const pb::Certificate& certificate) {
  Withdrawn all;
  for (const auto& one : certificate.withdrawals()) {
    for (const std::string& prefix : one.prefixes()) all[{one.router(), prefix}] = one.serial();
  }
  return all;
}

// What is left of a certificate's size.
class Room {
 public:
  explicit Room(const CertificateTerms& terms)
      : left_(static_cast<int64_t>(limits::kLargestCertificate - certificate_of(terms).ByteSizeLong()) - kSpare) {}

  bool take(const std::string& prefix, bool begins_a_group = false) {
    left_ -= std::ssize(prefix) + kOfAField + (begins_a_group ? kOfAGroup : 0);
    return left_ >= 0;
  }

 private:
  static constexpr int64_t kSpare = 512;  // for the identity, and the numbers that are yet to be filled in
  static constexpr int64_t kOfAField = 3;
  static constexpr int64_t kOfAGroup = 16;

  int64_t left_;
};

class PrefixPlanner {
 public:
  PrefixPlanner(std::vector<MeshRouter>& routers, const KeyFolder::Certificates& issued, uint32_t serial)
      : routers_(routers),
        issued_(issued),
        borne_(routers.size()),
        relayed_(routers.size()),
        holes_(routers.size()),
        successors_(routers.size()) {
    for (size_t place = 0; place < routers.size(); ++place) {
      places_[number(routers[place].terms.id)] = place;
      for (const wire::Prefix& prefix : prefixes_at(place)) {
        Holders& holders = owners_[prefix];
        holders.length = prefix.length;
        holders.places.insert(place);
      }
    }
    for (const auto& [name, certificate] : issued) note_withdrawals(certificate, serial);
    for (const auto& [claim, since] : withdrawn_) hand_out(claim, since);
    for (size_t place = 0; place < routers.size(); ++place) look_outwards_from(place);
  }

  PrefixPlan finish() && {
    for (size_t place = 0; place < routers_.size(); ++place) {
      if (!fill(place)) plan_.full.push_back(routers_[place].terms.name);
    }
    return std::move(plan_);
  }

 private:
  struct Holders {
    uint8_t length = 0;
    std::set<size_t> places;
  };
  struct Orphans {
    uint8_t length = 0;
    Withdrawn claims;
  };

  std::vector<wire::Prefix> prefixes_at(size_t place) const {
    return wire::parse_prefixes(routers_[place].terms.prefixes);
  }

  // Of the longest prefix that holds the address, and has at most that length.
  const Holders* holders_of(const wire::Address& address, int length, bool with_default) const {
    const Holders* found = nullptr;
    const auto is_short_enough = [&](const Holders& one) { return one.length <= length && (found = &one) != nullptr; };
    owners_.any_match(address, is_short_enough, with_default);
    return found;
  }

  bool is_in_force(const Claim& claim) const {
    const auto prefix = wire::Prefix::parse(claim.second);
    const Holders* holders = prefix ? holders_of(prefix->address, prefix->length, true) : nullptr;
    return holders && holders->length == prefix->length && places_.contains(claim.first) &&
           holders->places.contains(places_.at(claim.first));
  }

  // A router that has left the mesh file gets no new certificate, so its serial stays what it is in every run.
  void note_withdrawals(const pb::Certificate& certificate, uint32_t serial) {
    Withdrawn all = withdrawn_in(certificate);
    for (const auto& one : certificate.withdrawals()) {
      if (!places_.contains(one.router())) continue;
      const auto own = issued_.find(routers_[places_.at(one.router())].terms.name);
      if (own != issued_.end() && wire::serial_of_terms(own->second) < one.serial()) plan_.outdated.insert(own->first);
    }
    for (const std::string& prefix : certificate.prefixes()) {
      const Claim claim{certificate.id(), prefix};
      if (!is_in_force(claim)) all[claim] = places_.contains(certificate.id()) ? serial : certificate.serial() + 1;
    }
    for (const auto& [claim, since] : all) {
      if (!is_in_force(claim)) withdrawn_[claim] = std::max(withdrawn_[claim], since);
    }
  }

  // To those that now get its packets. And to the former owner, or the folder would forget it while there are none.
  // And to its neighbours: no packet reaches it but through one of them, so every ingress has that certificate.
  void hand_out(const Claim& claim, uint32_t since) {
    const auto prefix = wire::Prefix::parse(claim.second);
    if (!prefix) return;
    if (const auto former = places_.find(claim.first); former != places_.end()) {
      borne_[former->second][claim] = since;
      for (const auto& link : routers_[former->second].terms.links)
        relayed_[places_.at(number(link.neighbor))][claim] = since;
    }
    const Holders* heirs = holders_of(prefix->address, prefix->length, true);
    for (const size_t place : heirs ? heirs->places : std::set<size_t>()) borne_[place][claim] = since;
    if (heirs) note_successor(claim, wire::Prefix::covering(prefix->address, heirs->length));
    if (heirs && heirs->length == prefix->length) return;
    orphans_[*prefix].length = prefix->length;
    orphans_[*prefix].claims[claim] = since;
  }

  // A part of a withdrawn prefix concerns only a router that has got it since. Else to remove an aggregate would change
  // the certificate of every router within it.
  void look_outwards_from(size_t place) {
    const auto found = issued_.find(routers_[place].terms.name);
    const pb::Certificate& old = found == issued_.end() ? pb::Certificate::default_instance() : found->second;
    const std::set<std::string_view> had(old.prefixes().begin(), old.prefixes().end());
    const Withdrawn bore = withdrawn_in(old);
    for (const std::string& text : routers_[place].terms.prefixes) {
      const wire::Prefix prefix = wire::Prefix::parse(text).value();
      note_hole(prefix, text);
      orphans_.any_match(prefix.address, [&](const Orphans& orphans) {
        for (const auto& [claim, since] : orphans.claims) {
          const bool is_concerned = !had.contains(text) || bore.contains(claim) || relayed_[place].contains(claim);
          if (orphans.length >= prefix.length || !is_concerned) continue;
          borne_[place][claim] = since;
          note_successor(claim, prefix);
        }
        return false;
      });
    }
  }

  // The former owner may reload first. An edge that has only learned the prefix would then stop routing it, and send
  // its packets by the host's default route.
  void note_successor(const Claim& claim, const wire::Prefix& prefix) {
    const auto former = places_.find(claim.first);
    if (former != places_.end() && !is_in_force({claim.first, to_text(prefix)}))
      successors_[former->second].insert(to_text(prefix));
  }

  // A default route resolves no gateway, and so needs none.
  void note_hole(const wire::Prefix& prefix, const std::string& text) {
    const Holders* around = holders_of(prefix.address, prefix.length - 1, false);
    if (!around) return;
    for (const size_t place : around->places) {
      if (!holders_of(prefix.address, prefix.length, false)->places.contains(place)) holes_[place].insert(text);
    }
  }

  // The latest come first, as the others' routers have had longer to reload.
  static bool add_withdrawals(CertificateTerms& terms, const Withdrawn& borne, Room& room) {
    std::map<std::pair<uint32_t, uint32_t>, std::vector<std::string>, std::greater<>> groups;
    for (const auto& [claim, since] : borne) groups[{since, claim.first}].push_back(claim.second);
    for (const auto& [group, prefixes] : groups) {
      for (const std::string& prefix : prefixes) {
        const bool is_first = &prefix == &prefixes.front();
        if (!room.take(prefix, is_first)) return false;
        pb::Certificate::Withdrawal& last = is_first ? terms.withdrawals.emplace_back() : terms.withdrawals.back();
        last.set_serial(group.first);
        last.set_router(group.second);
        last.add_prefixes(prefix);
      }
    }
    return true;
  }

  // False unless all fits. What it bears only as a neighbour comes last.
  bool fill(size_t place) {
    if (borne_[place].empty() && holes_[place].empty() && relayed_[place].empty()) return true;
    CertificateTerms& terms = routers_[place].terms;
    Room room(terms);
    if (!add_withdrawals(terms, borne_[place], room)) return false;
    for (const std::string& prefix : holes_[place]) {
      if (!room.take(prefix)) return false;
      terms.more_specifics.push_back(prefix);
    }
    for (const std::string& prefix : successors_[place]) {
      if (!room.take(prefix)) return false;
      terms.successors.push_back(prefix);
    }
    std::erase_if(relayed_[place], [&](const auto& one) { return borne_[place].contains(one.first); });
    return add_withdrawals(terms, relayed_[place], room);
  }

  std::vector<MeshRouter>& routers_;
  const KeyFolder::Certificates& issued_;
  std::map<uint32_t, size_t> places_;  // in the mesh file, by id
  wire::PrefixTable<Holders> owners_;
  Withdrawn withdrawn_;
  wire::PrefixTable<Orphans> orphans_;  // those of them that nobody has now
  std::vector<Withdrawn> borne_;        // by place
  std::vector<Withdrawn> relayed_;      // likewise, those of its neighbours
  std::vector<std::set<std::string>> holes_;
  std::vector<std::set<std::string>> successors_;
  PrefixPlan plan_;
};

}  // namespace

PrefixPlan plan_prefixes(std::vector<MeshRouter>& routers, const KeyFolder::Certificates& issued, uint32_t serial) {
  return PrefixPlanner(routers, issued, serial).finish();
}

}  // namespace tallymesh
