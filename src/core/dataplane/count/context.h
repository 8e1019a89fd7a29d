// What the parts of a worker share beyond that: the links, and the keys that we hold with other routers.
#pragma once

#include "boundary/context.h"
#include "dataplane/count/keyring.h"
#include "dataplane/link/links.h"

namespace tallymesh::count {

struct Context : boundary::Context {
  link::Links& links;
  Keyring keys;
  crypto::Secret secret = random.secret();  // for hashes that never leave this router

  bool is_steady_since(RouterId a, RouterId b, Instant since) const { return is_steady_by(links, a, b, since); }
};

}  // namespace tallymesh::count
