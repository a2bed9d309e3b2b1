# MB5 to MB8: the console's History and Usage pages, and its team form

## Found by

The independent test of the console of 0.6.0.

## Symptom

- MB5: History and Usage said "running" while their query was queued, and each reload left a ticket behind.
- MB6: only the latest 200 matches of History could be reached.
- MB7: the team form said "Saved" and changed nothing, if the typed value equalled an outdated one that it showed.
- MB8: History did not refresh, although `monitoring.md` said that a search of the history does.

## Cause

- MB5: the text was fixed, and only a running page cancelled its query.
- MB6: the search had a limit and no cursor.
- MB7: the form does not send a value that was put back, so that it does not undo another administrator's change. It reported success anyway.
- MB8: the sentence meant the search of finished tickets under Queries, which does repeat.

## Fix

- MB5: the pages show the ticket's state and why it waits, and cancel it when they are unloaded. A reload before the reply to the submission still leaves one.
- MB6: the button "Older" continues after the last row's time and id.
- MB7: the form names each value that it did not send, with the team's current one, and says "Saved" only if it sent something. It then shows the current
  value, which can be changed. Sending the value was not chosen, because it cannot be told from an edit that was put back.
- MB8: the manual was corrected. A timer was not added, because each search takes a ticket and adds a row to the history.

## Test

Both tests of `history.test.js` failed without the fixes. `console.test.js`, "does not report a value as saved", checks MB7. MB8 has none.

## Cost

None.
