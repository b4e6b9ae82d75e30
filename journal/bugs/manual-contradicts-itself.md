# The manual of release 0244dab contradicted itself

**Found by** a model's comparison of all documents, for a list of their promises.

**Symptom.** Pages disagreed on when a write can be lost, what a timeout limits, what code 4 means, what serves without monitors, and which causes fire an alert. The README
gave the rate of 1,200 nodes without saying that the run missed every stall target, and that one of its two runs was void.

**Cause.** An exception that a fault test had shown went into one page, and the other pages kept the promise.

**Fix.** Most exceptions went with their bugs, for example in [rollback.md](../rollback.md), [last-copy.md](../last-copy.md) and [operator-answers.md](../operator-answers.md). The README now gives that run's misses,
and links to the fault model for the exceptions that remain.

**Test.** `tests/test_known_issues.py` keeps the README's known issues equal to the marked tests. No test checks other text.
