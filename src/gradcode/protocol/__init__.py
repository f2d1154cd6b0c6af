"""Messages and state machines. No module here uses a socket, a disk or a clock."""
