# Client: one load controller

The window, the pacing of the backlog and the load shedding misled each other. `RequestWindow` now replaces all three: it measures in the client's running time, lets any
queued request fill the window, and sheds only what cannot start before its timeout. This replaces the pacing of [admission.md](admission.md) and the rule of [load-shedding.md](load-shedding.md).
