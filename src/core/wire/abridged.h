// A certificate can hold thousands of prefixes. To parse them all for the sake of a name or a site, for each router of
// a large mesh, would take longer than a router may keep silent.
#pragma once

#include "wire/certificate.h"

namespace tallymesh::wire {

// As Certificate::message(), with only its first few prefixes, and none of other routers'.
pb::Certificate abridged(const Certificate& certificate, int most_prefixes);

}  // namespace tallymesh::wire
