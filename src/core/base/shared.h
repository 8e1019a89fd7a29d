// A large value that never changes, so that its copies can share it.
#pragma once

#include <memory>

namespace tallymesh {

template <typename T>
class Shared {
 public:
  Shared() = default;
  explicit Shared(T value) : value_(std::make_shared<const T>(std::move(value))) {}

  const T& operator*() const {
    static const T none;
    return value_ ? *value_ : none;
  }
  const T* operator->() const { return &**this; }
  operator const T&() const { return **this; }  // NOLINT(google-explicit-constructor)

 private:
  std::shared_ptr<const T> value_;
};

}  // namespace tallymesh
