# W-155: `s3://b/x/` also loaded the object `x`

**How it showed.** An independent tester of clients suspected it, and its fixer confirmed it. A load of the folder `x/` also took the rows of an object called `x`.

**Cause.** A location has one spelling, with no slash at its end, so that it can be compared with the allowed prefixes.

**Fix.** `COPY` and `silt load` remember the slash, and then pass over that object. Without the slash, the location still means both.

**Test.** A case in `tests/bugs/files/folders.py`.

**Cost.** An object's name with a slash after it no longer finds that object.

**Attack.** An independent tester tried six spellings beside an object, a folder and a folder's marker of one name. Each load took the right objects or was refused.
