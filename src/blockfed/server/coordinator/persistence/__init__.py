"""The updates that exited sites have left on the workers' disks."""
