"""Step boundaries, the optimizers' modes at them, and the files of the private blocks."""
