// Tells a slow disk from one that hangs. One commit may take five syncs, and SQLite says nothing between them.
#pragma once

#include <cstdint>

namespace tallymesh {

// The name of SQLite's usual file system, but for calling count_sync() after each sync.
const char* sync_counting_vfs();

// For any thread. A process has one store, and only its syncs count.
void count_sync();
uint64_t syncs_counted();

}  // namespace tallymesh
