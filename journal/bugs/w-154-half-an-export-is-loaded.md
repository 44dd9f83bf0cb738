# W-154: A load took half an export

**How it showed.** An independent tester of clients suspected it, and its fixer confirmed it. `COPY … FROM` a folder loaded 368,928 of 500,000 rows and reported success, both while the export ran and after its node had died.

**Cause.** A listing leaves out empty objects, so a load never saw the claim `_EXPORTING`.

**Fix.** A load looks for the claim in each folder in which it has listed an export's parts, and fails with `55000` if one is there. It then lists again, and fails with `40001` if such an export has gained a part,
because the export may have ended between the listing and that look. A part that is named by itself is still loaded.

**Test.** Three cases in `tests/bugs/files/folders.py`.

**Cost.** A load of exported parts makes one more listing, and one more request for each folder. A complete export can leave its claim behind, if the delete fails or a repeated put arrives late.
It is then refused until the claim is deleted by hand, as the error's hint says.

**Attack.** An independent tester loaded exports, with and without a claim, from ten folders with odd names, from the folders above them and from 70 folders at once. All of that held, but a cancel at an export's very end gave [O-140](o-140-an-export-cancelled-at-its-end.md).
