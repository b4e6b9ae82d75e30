# `changes` prints lines that no cursor records

**Found by** the consumers' campaign, in its third round.

**Symptom.** `changes --follow --cursor FILE >> LOG` was killed four times, each within a second of its start. `declare-lost` then emptied the group. The next run printed no `loss`, so the log kept objects that were gone. Two smaller cases repeat it:

| The consumer crashes between a `put` line and the next cursor, and | The next run prints |
|---|---|
| it has no cursor yet. The key is then deleted, and its tombstone is purged. | Neither `delete` nor `rescan` |
| the site is restored to a backup from between its saved cursor and that put | No `loss` |

**Cause.** A cursor follows its lines by up to a second (`StreamPrinter`), which is right for the position from which to repeat. But rules F4 and F6 prove the continuity of that same position only, and the consumer has acted on later ones. Without a cursor, a run cannot know of an earlier run at all.
By reading, the mirror has the same gap. It keeps its newer copy, but does not name it.

**Fix.** Before each batch of lines the command saves, or prints, a write-ahead cursor (`ChangeCursor::RewindBefore`). It is the cursor after the batch, with each group's `position` moved back before its first line and its `source` kept.
That is the state of a scan whose latest page was truncated, so rules F3, F4 and F6 and the stream's format are unchanged, and cursors of 0.3.0 continue.
A `rescan` or `loss` of the batch is stored beside it and printed first by the next run, since the new `source` would not show its cause again. A first run whose output fails before its first byte removes the file.

**Rejected.** A second position for each group needs a new format and a second check of continuity. Saving the cursor more often only shortens the window.

**Cost.** One more cursor for each batch that has lines: up to 20 a second with `--follow`, and one for each 1,000 lines of a scan, each of about 40 bytes for each group. With a file that is a sync of the output and of the cursor. A scan of 20,000 keys into a file took 62 to 65 ms instead of 45 to 84 ms (0.3.0) with 12 groups, and 102 to 120 ms instead of 65 to 90 ms with 1,024 groups, in three alternate runs on a busy machine.

**Left.** The library's `GetCursor` has no write-ahead form. A program whose effects are not stored in one transaction with the cursor has the same window.

**Tests.** `tests/promises/test_lines_after_saved_cursor.py`, and `ChangeCursorTest`. The consumers' campaign no longer saves its cursors after a snapshot.
