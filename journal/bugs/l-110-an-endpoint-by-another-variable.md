# L-110: An incomplete copy becomes the store if `AWS_ENDPOINT_URL_S3` leads to it

**How it showed.** An independent review of [L-78](l-78-an-endpoint-that-moves.md) restarted every node with that variable set to another endpoint, whose bucket lacked a file. Tables were folded there.

**Cause.** The address in a mark was made from `AWS_ENDPOINT_URL`, although the other variable takes precedence. So the store seemed not to have moved.

**Fix.** The address has the endpoint that requests are sent to.

**Test.** The case of L-110.

**Cost.** None.
