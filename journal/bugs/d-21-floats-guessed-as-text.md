# D-21: `silt load --create` took floats for text

**How it showed.** An independent review of the fix of D-14 loaded `0.10000000000000001`, as C prints a tenth, and `1.000000000000000056e-01`, as NumPy does. Both columns became `TEXT`.

**Cause.** A float fitted only if its shortest spelling had the same digits.

**Fix.** A fraction also fits if its nearest float has those digits when it is printed with as many. So does a whole number with an exponent, such as NumPy's `6.022140759999999870e+23`, which a later review found.

**Test.** `exact_values::silt_load_takes_floats_for_floats_however_many_digits_they_are_printed_with`.

**Cost.** None.
