"""Both training loops, and the progress that they carry across rounds and jobs."""
