// The routers' programs allocate with mimalloc, and keep what they have freed: see daemon/loop/working_memory.h.
#include <mimalloc.h>

#include <limits>

namespace {

[[gnu::constructor]] void keep_freed_memory() {
  mi_option_disable(mi_option_allow_decommit);
  // For the memory that libraries have begun to use before this runs.
  mi_option_set(mi_option_decommit_delay, std::numeric_limits<long>::max() / 4);
}

// Pads the code to a whole number of huge pages, or its end would lie in small ones.
asm(".pushsection .text_end, \"axR\"; .p2align 21; .byte 0; .popsection");

}  // namespace
