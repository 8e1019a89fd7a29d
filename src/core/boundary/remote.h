// How the control plane reaches a part of a worker. It either tells it something and does not wait, or holds the worker
// and then reads and calls it at will. A worker waits for nothing but a hold, so a hold must be short: one step, such
// as a summary or a slice of the accounts.
//
// On one thread there is no gate, and both are plain calls.
#pragma once

#include <functional>
#include <utility>

namespace tallymesh::boundary {

// Stands before a worker that runs apart from the control plane.
class Gate {
 public:
  using Command = std::function<void()>;

  // Commands run in order, and all of them before the next hold begins.
  virtual void post(Command command) = 0;
  // Returns once the worker stands still between two batches. These two nest.
  virtual void hold() = 0;
  virtual void release() = 0;

 protected:
  ~Gate() = default;
};

// No packet comes between the steps of its scope.
class [[nodiscard]] Hold {
 public:
  explicit Hold(Gate* gate) : gate_(gate) {
    if (gate_) gate_->hold();
  }
  Hold(const Hold&) = delete;
  ~Hold() {
    if (gate_) gate_->release();
  }

 private:
  Gate* gate_;
};

template <typename Part>
class Remote {
 public:
  // Whatever the part lends is valid for as long as this lasts.
  class [[nodiscard]] Held {
   public:
    Held(Part& part, Gate* gate) : hold_(gate), part_(part) {}
    Part* operator->() const { return &part_; }
    Part& operator*() const { return part_; }

   private:
    Hold hold_;
    Part& part_;
  };

  Remote(Part& part, Gate* gate = nullptr) : part_(&part), gate_(gate) {}

  bool is_apart() const { return gate_ != nullptr; }
  // Only if it is not: the part itself, with nothing to undo after the call.
  Part& at_hand() const { return *part_; }
  Held hold() const { return {*part_, gate_}; }
  // Holds it for that one call.
  Held operator->() const { return hold(); }
  // Calls a method, or anything else that takes the part first. The arguments are copied, so none may be a view.
  template <typename... Arguments>
  void tell(auto command, const Arguments&... arguments) const {
    if (!gate_) return void(std::invoke(command, *part_, arguments...));
    gate_->post([part = part_, command, arguments...] { std::invoke(command, *part, arguments...); });
  }
  // For another part of the same worker.
  template <typename Other>
  Remote<Other> beside(Other& other) const {
    return {other, gate_};
  }

 private:
  Part* part_;
  Gate* gate_;
};

}  // namespace tallymesh::boundary
