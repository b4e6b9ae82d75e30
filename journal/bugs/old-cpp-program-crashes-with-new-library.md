# A C++ program of 0.2.0 crashed with the new library

**Found by** reading the difference of the headers, and then running a program of 0.2.0 that calls each method. It ended with `std::bad_array_new_length`. The example `list_objects` happened to survive.

**Cause.** `PutOptions`, `ListOptions` and `KeyLocation` had grown, `Client::Delete` had a further parameter, and `Upload::Prepare` stood before `Finish` in the table of virtual methods. The library was still `libkaskade.so.0`,
so installing the package gave it to every old program. The library then read options beyond their end: a put could get any batch, and a listing any `hash`, which silently limits it to one group.
The changelog said "recompile", but nothing enforced that.

| Option | Result |
|---|---|
| A new name, `libkaskade.so.1` | Rejected: C programs would stop too, although their interface is unchanged |
| Rename `Client::Open`, so that an old program fails to load | Rejected: safe, but every C++ program would need a build on the day of the upgrade |
| Restore the old layouts, and append new virtual methods | Rejected: each operation would have two forms for ever, in every implementation of `Client` |
| Two versions of the symbol `Client::Open` | Chosen |

**Fix.** All of the C++ interface is reached through `Client::Open`. The dynamic linker binds a reference without a version to the first version of `exports.map`, whose `Open` returns an adapter with the old layouts. A new program pays nothing.

**Test.** `tests/install/test_released_programs.py`.
