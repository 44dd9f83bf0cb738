# A-762: A picture that a selection holds looks current

**How it showed.** An independent test of the console, by a model, double-clicked a word and killed the log's leader, which was still green after 45 seconds.

**Cause.** A panel drops a new picture while text in it is selected, or the pointer is on a row's button. It then went on as if it had drawn it.

**Fix.** If the dropped picture differs from the one shown, the panel turns grey, and its title says that it is out of date. The words are in the title because a new line would move another row's Cancel under the pointer.

**Test.** `test_a_picture_that_a_selection_holds_is_marked_as_old` in `tests/watching/test_console.py`, in Chromium.

**Cost.** The running list turns grey while the pointer rests on one of its buttons.
