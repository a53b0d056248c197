"""The wire encodings of a chunk's values, and their kernels. No I/O."""
