# O-140: A load takes part of an export that was cancelled as it released its claim (open)

**How it showed.** An independent tester found it while attacking [W-154](w-154-half-an-export-is-loaded.md). An export was cancelled while a slow store deleted its claim, and failed with `57014`.
While its parts were being deleted, a load of the folder took 131,072 of 1,000,000 rows and reported success. Without the cancel it took all of them. `ca3d9625` does the same.

**Cause.** An export releases its claim before it learns whether its statement still wants the parts. If not, it deletes them with no claim beside them. A node that died then would leave some for good.

**Why it is open.** It was found shortly before the release, and no fix has been tried. Once its claim is released, an export could keep its parts, or claim the folder again before it deletes any.

**Test.** The case, which is expected to fail.
