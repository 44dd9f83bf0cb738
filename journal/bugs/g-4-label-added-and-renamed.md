# G-4: A label that is added and soon renamed keeps its old name

**Found by** an independent test of sources from PostgreSQL, by a model.

**How it showed.** The mirror had `canceled` where PostgreSQL had `cancelled`.

**Cause.** Only a label that an earlier look had could be seen to change.

**Fix.** Each label in a commit's rows must be in the look, and must have got its name from an older transaction than the row's. A description also has each label's writer, so renaming one back shows too. A copy spells labels as they are when it reads them, so it starts over if one is renamed meanwhile.

**Test.** `a_label_that_is_added_and_soon_renamed_is_followed`, and the other cases of G-4.

**Cost.** A copy, if a transaction uses a label that was added after its own first write.
