# A-10: A store that refuses a request gives `XX000`

**How it showed.** With the delta nodes' clocks nine days ahead, the store refused their signatures, and `CHECKPOINT` failed with a code that no document lists.

**Cause.** The store's client made an internal error of every refusal.

**Fix.** A refusal is an outage like any other, and gives `40001` with the store's reason. The request is still not sent again, and a node that is refused from its start still stops.

**Test.** `a_refusal_is_not_sent_again_and_is_no_internal_error`, in `crates/store/tests/store/requests.rs`, fails without the fix.

**Cost.** None. Jobs back off for up to 16 s, so `CHECKPOINT` may repeat the error for that long after the cause is mended.
