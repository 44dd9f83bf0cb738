# CI-10: An upload that is cancelled as it begins is never aborted

**Who found it.** A run of the store's tests, which once saw no abort.

**How it showed.** The upload stayed in the bucket, with no parts, until the bucket's own rule removed it.

**Cause.** The task that aborts an upload was started only once the store had told its id. A put that was cancelled while that reply was on its way started none.

**Fix.** That task also begins the upload.

**Cost.** None.

**Test.** `an_upload_that_is_cancelled_before_its_id_has_come_is_aborted`, which holds the reply back.
