#pragma once

#include "wire/message.h"

namespace kaskade {

// What the data service needs from the rest of its node.
class ControlPlane {
 public:
  virtual ~ControlPlane() = default;

  // Reports that a request to `node` is overdue, so that the failure detector probes it. May be called often.
  virtual void SuspectNode(NodeId node) = 0;

  // Like SuspectNode, for a node that a client waits for as a primary.
  virtual void SuspectPrimary(NodeId node) = 0;

  // Called before the store is changed under `row`.
  virtual void RecordRow(const GroupRow& row) = 0;
  // Called when a peer shows that `epoch` was committed, before the map has reached it.
  virtual void RecordEpoch(Epoch epoch) = 0;

  // Whether a monitor that can write to etcd has recently answered this node.
  virtual bool IsMonitored() const = 0;

  // Sends `message` to the monitors. It may be lost.
  virtual void SendToMonitors(Message message) = 0;
};

}  // namespace kaskade
