// One attack under way at one router: it chooses the packets, and joins a weapon, a story and the plots.
#pragma once

#include "attack/covers.h"

namespace tallymesh::attack {

class Campaign {
 public:
  Campaign(Attack attack, Instant now);
  Campaign(const Campaign&) = delete;  // the weapon refers to the diary

  const Attack& attack() const { return attack_; }
  void end_harm();

  // Whether to harm this packet, if it is the right customer's.
  bool is_tempted(Scene& scene, const wire::Packet& packet, Hop hop) const;
  // True if the packet is to go on its way as well.
  bool strike(Scene& scene, const wire::Packet& packet, Hop hop);
  void on_poll(Scene& scene);

  const Deed* deed_about(Bytes subject) const { return diary_.find(subject); }
  Story& story() { return *story_; }
  // The story first, then the plots once they have begun.
  const std::vector<Tactic*>& tactics() const { return tactics_; }

 private:
  void begin_plots();

  Attack attack_;
  Instant began_;
  bool harming_ = true;
  bool must_strike_ = attack_.from_first_packet;
  Diary diary_;
  Ticker new_page_{10s};
  std::unique_ptr<Weapon> weapon_;
  std::unique_ptr<Story> story_;
  std::vector<std::unique_ptr<Tactic>> plots_;
  std::vector<Tactic*> tactics_;
};

}  // namespace tallymesh::attack
