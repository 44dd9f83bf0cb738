# O-140: A load takes part of an export that was cancelled as it released its claim

**How it showed.** An independent tester found it while attacking [W-154](w-154-half-an-export-is-loaded.md). An export was cancelled while a slow store deleted its claim, and failed with `57014`.
While its parts were being deleted, a load of the folder took 131,072 of 1,000,000 rows and reported success. Without the cancel it took all of them. `ca3d9625` does the same.

**Cause.** An export releases its claim before it learns whether its statement still wants the parts. If not, it deletes them with no claim beside them. A node that died then would leave some for good.

**Fix.** It claims the folder again before it deletes any part. If it cannot, it leaves them all. The hint for a claim that was left behind now says to empty the folder, and not just to delete the claim.

**Test.** The case.

**Cost.** One more request in that clean-up.

**Limits.** If another export takes the claim in that instant, it fails on these parts and releases it, perhaps before they have all gone.

**Attack.** An independent tester cancelled exports at random in 116 folders of a slow store, alone and in racing pairs. No load took a part of one, and no part or claim was left. The clean-up also outlasted a failed release, a lost reply and a busy store. It found [O-142](o-142-a-cancelled-export-releases-another-claim.md) and [O-143](o-143-a-cancelled-export-leaves-its-parts.md).
