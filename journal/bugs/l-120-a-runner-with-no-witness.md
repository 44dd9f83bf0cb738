# L-120: A runner whose endpoint moves while the leader is silent folds rows into the copy

**How it showed.** It was the other direction of [L-113](l-113-a-move-with-no-witness.md). The log nodes lost their link to the store, and the other nodes' endpoint came to lead to a fresh copy. A fold's files were then only there,
and on the original their table failed with `XX001`.

**Cause.** A leader that could not say within two seconds whether it saw the files counted as agreeing.

**Fix.** Every log node is then asked, and one must see them before a swap or the commit of a bulk load.

**Test.** The case of L-120.

**Cost.** While no log node can read the store, no job ends, and a bulk load fails with `40001` after about half a minute.
