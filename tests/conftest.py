import os

# On a busy machine, a thread pool makes the tests' tiny operations many times slower.
os.environ["OMP_NUM_THREADS"] = "1"
