// Where summaries wait for a link: in a line for each segment, and the lines take turns. Relays check no signature, so
// an author's name is cheap. But a router is in every segment that it can send by, and so fills only lines of its own.
#pragma once

#include <deque>
#include <map>

#include "base/codec.h"

namespace tallymesh::link {

class Turns {
 public:
  // False if that segment's line is full.
  bool add(const Route& segment, Bytes message) {
    std::deque<Buffer>& line = lines_[segment];
    if (line.size() == kLongestLine) return false;
    line.emplace_back(message.begin(), message.end());
    return true;
  }

  bool empty() const { return lines_.empty(); }

  Buffer next() {
    auto line = lines_.upper_bound(last_);
    if (line == lines_.end()) line = lines_.begin();
    last_ = line->first;
    Buffer message = std::move(line->second.front());
    line->second.pop_front();
    if (line->second.empty()) lines_.erase(line);
    return message;
  }

 private:
  static constexpr size_t kLongestLine = 8;  // an opening and an answer in each interval, until the first is overdue

  std::map<Route, std::deque<Buffer>> lines_;
  Route last_;
};

}  // namespace tallymesh::link
