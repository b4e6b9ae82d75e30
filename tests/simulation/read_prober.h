#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "simulation/cluster.h"
#include "simulation/invariants.h"

namespace kaskade::simulation {

// Asks nodes for keys over a network without delay, and checks every pair of their answers, however far apart in time,
// as if one slow client had received both. Real clients rarely meet the pair that shows a stale read.
class ReadProber {
 public:
  ReadProber(Cluster& cluster, Invariants& invariants, std::vector<std::string> keys);

 private:
  // The oldest state of a key that a read may return.
  struct Bound {
    LogIndex index = 0;
    bool is_absent = true;
  };

  struct Answer {
    ReadReply reply;
    GroupId group = 0;
    Bound bound;  // When the request was sent.
  };

  struct KeyState {
    std::string key;
    Bound returned;  // By a pair of earlier answers.
    std::deque<Answer> answers;
  };

  struct Question {
    size_t key_index = 0;
    GroupId group = 0;
    ReadPath path = ReadPath::kPair;
    Bound bound;
  };

  void HandleMessage(PeerId sender, PeerId receiver, const Message& message);
  void AskNode(NodeProcess& node, size_t key_index);
  void HandleReply(const ReadReply& reply);
  void CheckResult(KeyState& state, const ReadReply& result, const Answer& first, const Answer& second);

  Cluster& cluster_;
  Invariants& invariants_;
  std::vector<KeyState> keys_;
  size_t written_key_index_ = 0;     // Of the latest append.
  std::vector<Question> questions_;  // By tag.
};

}  // namespace kaskade::simulation
