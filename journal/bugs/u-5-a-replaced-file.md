# U-5: A local file that is replaced is mixed with its successor

**How it showed.** An independent test of loads, by a model, got rows of two days from one file.

**Cause.** Each read opened the path again, and compared only the size.

**Fix.** After each read the inode and the time of modification are compared too. To hold every file open would run out of descriptors.

**Test.** Its cases in `tests/bugs/files/loads_cases.py`.

**Cost.** A file that is only touched fails its load.
