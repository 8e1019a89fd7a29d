// Every simulated router checks the same flooded signatures, which is most of what a large cold start costs. So the
// process checks each once, and remembers the good ones. Each router is still counted and charged for its own check.
#pragma once

namespace tallymesh::sim {

// For the whole process, from now on.
void share_signature_checks();

}  // namespace tallymesh::sim
