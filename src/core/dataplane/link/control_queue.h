// Where summaries wait for a link: in a line for each segment, and the lines take turns. Relays check no signature, so
// an author's name is cheap. But a router is in every segment that it can send by, and so fills only lines of its own.
// A line's name begins with the way by which its summaries came, nearest router first, and the turns go round wherever
// names part. So however many lines a router fills, together they get the turns of one way.
// Traces and their answers wait likewise, in a line for each asker.
#pragma once

#include <list>
#include <map>
#include <optional>

#include "base/codec.h"

namespace tallymesh::link {

class ControlQueue {
 public:
  explicit ControlQueue(size_t longest_line) : longest_line_(longest_line) {}

  // False if that line is full, or would hold more than is left for all the others. So the long lines give way first.
  bool add(const Route& name, Bytes message, Instant now = {}) {
    const auto known = lines_.find(name);
    const size_t own = known == lines_.end() ? 0 : known->second.bytes;
    if (bytes_ + own + bytes_of(message) > kMostBytes) return false;
    Line& line = lines_[name];
    if (line.messages.size() == longest_line_) return false;
    line.messages.push_back({Buffer(message.begin(), message.end()), now});
    line.bytes += bytes_of(message);
    bytes_ += bytes_of(message);
    return true;
  }

  bool empty() const { return lines_.empty(); }
  // When the first in that line joined it, unless the line is empty.
  std::optional<Instant> waits_since(const Route& name) const {
    const auto line = lines_.find(name);
    return line == lines_.end() ? std::nullopt : std::optional(line->second.messages.front().since);
  }

  Buffer next() {
    const auto turn = take_turn();
    Line& line = turn->second;
    Buffer message = std::move(line.messages.front().bytes);
    line.messages.pop_front();
    line.bytes -= bytes_of(message);
    bytes_ -= bytes_of(message);
    if (line.messages.empty()) erase(turn);
    return message;
  }

 private:
  struct Message {
    Buffer bytes;
    Instant since;
  };
  struct Line {
    std::list<Message> messages;
    size_t bytes = 0;
  };
  using Lines = std::map<Route, Line>;
  static constexpr size_t kMostBytes = 8 << 20;  // some 20,000 summaries

  static size_t bytes_of(Bytes message) { return message.size() + 160; }  // with its place in the tables

  Lines::iterator take_turn();
  void erase(Lines::iterator line);

  size_t longest_line_;
  Lines lines_;
  size_t bytes_ = 0;
  std::map<Route, Route> resume_at_;  // for each beginning of a name, the least name whose turn is next
};

}  // namespace tallymesh::link
