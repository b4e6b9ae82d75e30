"""The codes of include/kaskade/kaskade.h, which are also the exit codes of `kaskade`."""

OK = 0
NOT_FOUND = 1
CONDITION_FAILED = 2
INVALID_ARGUMENT = 3
UNAVAILABLE = 4
OUTCOME_UNKNOWN = 5
NO_SPACE = 6
PERMISSION_DENIED = 7
CORRUPTED = 8
IO_ERROR = 9
OBJECT_CHANGED = 10
CANCELLED = 11
