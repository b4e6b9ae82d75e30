# `changes` prints lines that no cursor records (open)

**Found by** the consumers' campaign, in its third round.

**Symptom.** `changes --follow --cursor FILE >> LOG` was killed four times, each within a second of its start. `declare-lost` then emptied the group. The next run printed no `loss`, so the log kept objects that were gone. Two smaller cases repeat it:

| The consumer crashes between a `put` line and the next cursor, and | The next run prints |
|---|---|
| it has no cursor yet. The key is then deleted, and its tombstone is purged. | Neither `delete` nor `rescan` |
| the site is restored to a backup from between its saved cursor and that put | No `loss` |

**Cause.** A cursor follows its lines by up to a second (`StreamPrinter`), which is right for the position from which to repeat. But rules F4 and F6 prove the continuity of that same position only, and the consumer has acted on later ones. Without a cursor, a run cannot know of an earlier run at all.
By reading, the mirror has the same gap. It keeps its newer copy, but does not name it.

**Suggested fix, not tried.** A cursor gets a second position for each group, the newest that may have been shown. It is saved before the lines that it covers, and the checks of continuity and of the purge horizon use it. That costs a cursor, and its sync, before each batch of lines, and changes the cursor's format and the library's contract for `GetCursor`.
Saving the cursor more often only shortens the window.

**Tests.** `tests/promises/test_lines_after_saved_cursor.py`, expected to fail. The campaign avoids both triggers in `save_cursors`; delete that step with the fix.
