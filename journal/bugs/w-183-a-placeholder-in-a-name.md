# W-183: `SET` takes a placeholder as a part of a name

**How it showed.** An independent tester of [W-180](w-180-set-takes-a-placeholder.md) ran `SET app.$1 = 1`. It succeeded, as it does on `ca3d9625`. PostgreSQL gives `42601`.

**Cause.** That fix covers values. The reader of a name still takes `$1` for a word.

**Fix.** No name may begin with `$`, so it gets `42601`.

**Test.** Its case, in `tests/bugs/protocol/portals.py`.
