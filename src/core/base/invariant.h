// What the code itself guarantees. Unlike assert(), it is checked in every build: a router that has broken an invariant
// could sign something false, so it stops instead. Bad input from a peer or a person must never get this far.
#pragma once

namespace tallymesh {

[[noreturn]] void invariant_broken(const char* condition, const char* file, unsigned line, const char* function);

}  // namespace tallymesh

#define INVARIANT(...) \
  ((__VA_ARGS__) ? void() : ::tallymesh::invariant_broken(#__VA_ARGS__, __FILE__, __LINE__, __func__))
