# A-321: Renaming a role changes the past of a view whose rows name roles

**Found by** an independent test of the fixes of rights in the past, undo and backups, by a model.

**How it showed.** The view failed, lost its rows, or showed them to the members of the role that took the name.

**Cause.** The fix of E-4 looked up the names in old rows among today's roles.

**Fix.** A name that only one time knows is followed by its id to the other. A view is refused a name that has passed between roles.

**Tests.** The cases of A-321 in `tests/bugs/history/past_and_backups.py`.

**Cost.** That refusal, which is `42501`.
