# The cost of a larger fleet

The measurements are being written up.
