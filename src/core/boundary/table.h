// What a worker forwards by. Only the control plane writes it, and only from records that are on disk. On one thread
// these are the control plane's own objects, so nothing is copied.
#pragma once

#include "boundary/map.h"
#include "boundary/verdicts.h"

namespace tallymesh::boundary {

struct Table {
  const routing::Map& map;
  const verdict::Verdicts& verdicts;
};

}  // namespace tallymesh::boundary
