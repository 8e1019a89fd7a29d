// What is wrong with a file that a person wrote. Commands print it as it is and exit with status 2.
#pragma once

#include <stdexcept>

namespace tallymesh::scenario {

// Reads "FILE:LINE: what is wrong; how to fix it".
class BadInput : public std::invalid_argument {
 public:
  using std::invalid_argument::invalid_argument;
};

}  // namespace tallymesh::scenario
