# A callback ran inside `Put`

**Found by** an independent model tester of the change feed and the client library.

**Symptom.** A put with an invalid batch, called on the client's thread, ran its callback before it returned.

**Cause.** `StartOperation` advances an operation at once, and `WriteOperation::Fail` called the callback directly.

**Fix.** That refusal defers its callback, as the other operations that can end in their first step do. That costs one turn of the loop, on that error only.

**Test.** `tests/cluster/test_callback_inside_put.py`.
