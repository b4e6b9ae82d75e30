#pragma once

namespace kaskade {

// Tells systemd that the process has opened its files and sockets. Does nothing unless NOTIFY_SOCKET is set.
void NotifyServiceReady();

}  // namespace kaskade
