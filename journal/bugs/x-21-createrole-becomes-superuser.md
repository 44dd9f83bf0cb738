# X-21: `CREATEROLE` can become a superuser

**How it showed.** A role with `CREATEROLE` set the password of a member of a superuser role. It could then log in as that member, and `SET ROLE`.

**Cause.** Only the altered role's own attributes were checked, although a `GRANT` checks every role above.

**Fix.** Changing the password of such a member, or giving it `LOGIN`, needs `SUPERUSER`. The query node checks it, so old entries of the log are decided as before.

**Tests.** `borrowed_rights::only_a_superuser_can_open_the_login_of_a_superusers_member`.

**Cost.** PostgreSQL 15 allows it. A password that is set just before the membership is granted still works.
