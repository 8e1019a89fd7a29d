#pragma once
#include <cstdlib>
#define XP(name, d) ([]{ static const double v = getenv(name) ? atof(getenv(name)) : (d); return v; }())
