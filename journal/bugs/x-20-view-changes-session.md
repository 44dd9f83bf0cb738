# X-20: A view changes its reader's session

**How it showed.** An independent review made a view that calls `set_config`. It changed the `search_path` of a superuser whose own query had that word, and could
have changed its role.

**Cause.** The function was bound to the reader's session wherever it stood.

**Fix.** In a view it has no session to change, and fails with `0A000`, as it already did for any other reader.

**Tests.** `borrowed_rights::a_view_cannot_change_its_readers_session`.

**Cost.** PostgreSQL allows it.
