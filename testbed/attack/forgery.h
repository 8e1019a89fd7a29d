// The signed messages that control-plane attacks make up. Each is as valid as the attacker's key can make it.
#pragma once

#include "attack/scene.h"

namespace tallymesh::attack {

// A route header that no ingress made.
std::string invent_header(Scene& scene, const Route& route);

// "I passed this route header to `victim`, and hold its ACK."
pb::Statement claim_of_passing(Scene& scene, RouterId victim, const std::string& header);
// Opens a trace about the route header, with this statement.
pb::Control open_trace(Scene& scene, const std::string& header, const pb::Statement& statement);

// Asks for a signed answer about the route header, but claims nothing that the answer could contradict.
pb::Control idle_trace(Scene& scene, RouterId neighbor, const std::string& header);

// An opening from the segment's first router, about the last interval that has closed, with no counts yet.
pb::Summary blank_opening(Scene& scene, const Route& segment);
// Signed and tagged by this router, and ready for the segment's second.
pb::Control as_exchange(Scene& scene, const pb::Summary& summary);

// This router's word on a segment, in one of its slots. With only itself as the segment, the slot is free.
pb::Control declaration(Scene& scene, const Route& segment, uint32_t slot, Epoch epoch, const std::string& reason);
// The same, in a slot that it keeps for the link to this neighbour: odd versions say `lossy`, and no two are alike.
pb::Control link_verdict(Scene& scene, RouterId neighbor, uint32_t version, Epoch epoch);

// The epoch that a correct router would name in a record now.
Epoch proper_epoch(const Scene& scene);

inline constexpr uint32_t kLossyForGood = 31;
inline constexpr uint32_t kLastCleanVersion = kLossyForGood - 1;

// Says that every certified link of this router is up, with a sequence number above all made before.
pb::Advertisement all_links_up(Scene& scene);

pb::Control as_control(const pb::Signed& advertisement);

}  // namespace tallymesh::attack
