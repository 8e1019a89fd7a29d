// What is wrong with a file that a person wrote. Commands print it as it is and exit with status 2.
#pragma once

#include <stdexcept>

namespace tallymesh::scenario {

// Reads "FILE:LINE: what is wrong; how to fix it".
class BadInput : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace tallymesh::scenario
