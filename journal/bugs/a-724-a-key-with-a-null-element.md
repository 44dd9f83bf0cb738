# A-724: A resumed copy loses a key with a null element

**Found by** an independent test of sources, by a model.

**How it showed.** A database had `array_nulls = off`, and a row whose key was `{a,NULL}`. It was updated while a copy was interrupted. The mirror then lacked it, with no `error`.

**Cause.** [A copy that goes on](../resuming-a-copy.md) asks for changed rows by their keys' texts, and deletes those that it does not find. The server read that element as a word.

**Fix.** A source's sessions set `array_nulls`. The same test found keys of 28 types right under nine other settings.

**Test.** `a_resumed_copy_keeps_a_key_with_a_null_element`.

**Cost.** None.
