# The package under systemd

The units had only passed `systemd-analyze verify`. They then ran once in a minimal Debian 12 under QEMU, without a network device,
with Debian's etcd: install the package, `init`, three monitors, three nodes (one on its own mounted file system), a gateway with an
S3 request, a graceful stop, SIGKILL of each kind of process, a reinstall, a restart, a reboot and the removal of the package.
Everything came back by itself and served. The run is manual, since software emulation takes minutes.

Two changes came from reading the units beforehand, and were part of that run:

- With `Type=simple`, `systemctl start` succeeds even if the process cannot bind its address. The processes now notify systemd once
  their store and sockets are open, and the start of a node on a used port failed as it should. Waiting until the node is marked up
  was rejected: the boot of a machine would then hang while the monitors are down.
- Monitors and the gateway need no options, but failed without an environment file. It is now optional for them.

Removing the package leaves running services running.
