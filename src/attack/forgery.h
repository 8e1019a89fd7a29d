// The signed messages that control-plane attacks make up. Each is as valid as the attacker's key can make it.
#pragma once

#include "attack/scene.h"

namespace tallymesh::attack {

// A stamp that no ingress made.
std::string invent_stamp(Scene& scene, const Route& route);

// "I passed this stamp to `victim`, and hold its receipt."
pb::Statement claim_of_passing(Scene& scene, RouterId victim, const std::string& stamp);
// The same claim about an invented stamp, as a trace. The victim can only answer that it never came.
pb::Control false_trace(Scene& scene, RouterId victim);

// A verdict on this router's link: odd versions say `lossy`.
pb::Control link_verdict(Scene& scene, RouterId neighbor, uint32_t version, Epoch epoch);

// Above any version that the router's own core will reach, and rising from one epoch to the next. Always even.
uint32_t high_version(Scene& scene);

// Says that every certified link of this router is up, with a sequence number above all made before.
pb::Advertisement all_links_up(Scene& scene);

pb::Control as_control(const pb::Signed& advertisement);

}  // namespace tallymesh::attack
